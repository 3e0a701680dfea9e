# Input: in one land Ada changes line 1, fixes seven lines far below and deletes one. Bob, unsynced, changes line 1 and is held.
# He merges line 1 in his own file and gives that to `decide --file`. LOOK=1 runs `ogv conflicts` first, which hides the last 3 places.
# Wrong: "Landed". All of Ada's fixes are reverted and her deleted line is back. They were not shown to him.
# Right: refused. CONTROL=1 merges in the tree's file.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines l 90 > base/a.txt; need ogv import base; people ada bob
cd "$T/ada"; sed -i 's/^l1$/ada/;s/^l\([2-8]\)0$/fix\1/;/^l85$/d' a.txt; need ogv land -m Ada
cd "$T/bob"; sed -i 's/^l1$/bob/' a.txt; show ogv land -m Bob; said Held
id=$(grep -o 'conflict [0-9a-f]*' "$T/out" | sed -n '1s/conflict //p')
[ -z "${LOOK:-}" ] || { need ogv conflicts; said "3 more places"; }
[ -z "$CONTROL" ] || { need ogv cat a.txt; cp "$T/out" a.txt; }
sed -i '1s/.*/both/' a.txt; show ogv decide "$id" --file a.txt
expect "$(ogv cat a.txt | grep -x 'fix[78]\|l85' | paste -sd' ')" "fix7 fix8"
