# Input: a Git repository with three tags. The ref file of one is empty, as after a power failure, and the object of an annotated one is missing. `ogv git import --tags`.
# Without the fix: exit status 0, one tag is made, `not_tagged` is empty, and nothing is said. Git itself warns of the first, and fails on the second.
# Right: the two are named under `not_tagged`, or the import fails (git.md). CONTROL=1 breaks nothing.
. "$(dirname "$0")/../helpers/team.sh"
up; need git init -q -b main "$T/git"; echo one > "$T/git/f"; commit
need g tag sound; need g tag emptied; need g tag -a missing -m missing
OBJECT=$(g rev-parse missing)
[ "$CONTROL" = 1 ] || { : > "$T/git/.git/refs/tags/emptied"; need rm -f "$T/git/.git/objects/${OBJECT:0:2}/${OBJECT:2}"; }
show ogv git import "$T/git" --tags --json || exit 0
expect "$(grep -o -e emptied -e missing -e sound "$T/out" | sort -u | paste -sd' ')" "emptied missing sound"
