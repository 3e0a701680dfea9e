# Input: Bob runs `ogv mv a.txt b.txt`, and takes that back with a plain `mv`. Ada changes a.txt and c.txt.
# Without the fix: `status` says "No changes" and `land` says "Nothing to land", yet each sync leaves both files, as he "deleted or moved" b.txt, and tells him to land that.
# Right: a copy with no changes gets the tree.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a 3 > base/a.txt; lines c 3 > base/c.txt; need ogv import base; people ada bob
cd "$T/bob"; need ogv mv a.txt b.txt; if [ -z "$CONTROL" ]; then mv b.txt a.txt; else need ogv mv b.txt a.txt; fi
cd "$T/ada"; echo ADA | tee -a a.txt >> c.txt; need ogv land -m Ada
cd "$T/bob"; show ogv status; said 'No changes'; show ogv sync; show ogv land -m Bob; show ogv sync
expect "$(cat a.txt c.txt | paste -sd' ')" "a1 a2 a3 ADA c1 c2 c3 ADA"
