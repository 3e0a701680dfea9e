# Input: `ogv sync --discard a.txt`, where a.txt has no change, brings Ada's new line DEBUG into b.txt. Bob removes that line, changes
# another, lands and syncs.
# Without the fix: the land says "Landed", but is made against b.txt as it was before the sync. DEBUG stays in the tree, and the next
# sync puts it back on Bob's disk. His deletion is in no operation and no conflict.
# Right: the tree has what Bob landed.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a > base/a.txt; lines b > base/b.txt; need ogv import base; people ada bob
cd "$T/ada"; sed -i 's/b4/b4\nDEBUG/' b.txt; need ogv land -m 'Add a line'
cd "$T/bob"; need ogv sync --discard a.txt; need grep DEBUG b.txt
sed -i '/DEBUG/d; s/b8/BOB/' b.txt; meant=$(paste -sd' ' b.txt)
need ogv land -m 'Remove that line' b.txt; cat "$T/out"; need ogv sync
expect "tree $(tree b.txt); disk $(paste -sd' ' b.txt)" "tree $meant; disk $meant"
