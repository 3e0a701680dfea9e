# Input: Ada adds `billing/mine.py` in ogv. One Git commit deletes `billing`. A later one adds `search`, which shares only its LICENSE. Both are imported.
# Right: Ada's file stays in `billing`, as it does if the commits are imported one by one (CONTROL=1). No commit moved anything.
. "$(dirname "$0")/../helpers/team.sh"
package() { mkdir "git/$1"; lines licence > "git/$1/LICENSE"; for n in 1 2 3; do lines "$1$n-" > "git/$1/$1$n.py"; done; commit; }
up; need git init -q -b main git; package billing
need ogv git import git; people ada
cd "$T/ada"; lines mine > billing/mine.py; need ogv land -m mine; cd "$T"
need g rm -r billing; commit
[ -z "$CONTROL" ] || need ogv git import git
package search; show ogv git import git || exit 2
expect "$(files | grep -o '[a-z]*/mine.py')" billing/mine.py
