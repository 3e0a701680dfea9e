# Input: Ada moves src/a.txt to lib/ and edits it. Bob's sync leaves that file, as he has edited the same line. He tests lib, and lands it with `--if-unchanged=lib`.
# Without the fix: "Landed", though lib in the tree has a file that his copy never had there.
# Right: the land is refused, and lists lib/a.txt.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir -p base/src base/lib; lines a > base/src/a.txt; lines b > base/lib/b.txt; need ogv import base; people ada bob
cd "$T/ada"; need ogv mv src/a.txt lib/a.txt; sed -i 's/a2/ADA/' lib/a.txt; need ogv land -m Ada
cd "$T/bob"; sed -i 's/a2/BOB/' src/a.txt
[ -n "$CONTROL" ] || { show ogv sync; said 'left as it is'; }
echo BOB >> lib/b.txt; show ogv land -m Bob lib --if-unchanged=lib
expect "$(tree lib/b.txt | grep -c BOB) landed" "0 landed"
