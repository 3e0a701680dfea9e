# Input: one Git commit deletes `billing` and adds `search`, which shares only its LICENSE. It is imported. Bob, who has not synced, lands `billing/new`.
# Right: it lands there, since one like file of four makes no move of a directory.
. "$(dirname "$0")/../helpers/team.sh"
package() { mkdir "git/$1"; lines licence > "git/$1/LICENSE"; for n in 1 2 3; do lines "$1$n-" > "git/$1/$1$n.py"; done; commit; }
up; need git init -q -b main git; package billing; need ogv git import git; people bob
need g rm -r billing; package search; need ogv git import git
cd "$T/bob"; lines n > billing/new; show ogv land -m add
expect "$(files | grep -o '[a-z]*/new')" billing/new
