# Input: `sync --merge` marks one clash in a file. Before Bob merges it, a second `sync --merge` marks another, with wider markers. He
# resolves the first, overlooks the second, and lands.
# Without the fix: "Landed", and the tree has conflict markers.
# Right: `land` refuses that file until they are gone.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a > base/a.txt; need ogv import base; people ada bob
cd "$T/bob"; sed -i 's/a2/BOB2/; s/a8/BOB8/' a.txt
for n in 2 8; do cd "$T/ada"; sed -i s/a$n/ADA$n/ a.txt; need ogv land -m Ada; cd "$T/bob"; need ogv sync --merge; done
need grep '^<.* yours' a.txt; sed -i '2d; 4,8d' a.txt
ogv land -m Bob; tree a.txt; expect "$(ogv cat a.txt | grep -c '^[<|>]') markers in the tree" "0 markers in the tree"
