# Input: Bob's change, with a new file, is held, and Ada drops it. Bob still wants the file: he moves it to a better name, lands, syncs and keeps it.
# Without the fix: the land holds only a name, with no lines. The sync removes the file from his disk, and `decide --keep` says "Landed" and gives an empty file.
# Right: his three lines are in the tree or on his disk.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a > base/a.txt; need ogv import base; people ada bob
cd "$T/ada"; sed -i s/a2/ADA/ a.txt; need ogv land -m Ada
cd "$T/bob"; sed -i s/a2/BOB/ a.txt; lines new 3 > new.txt; need ogv land -m Bob; said '^Held'
cd "$T/ada"; need ogv decide "$(first_conflict)" --drop
cd "$T/bob"; mv new.txt better.txt
if ogv land -m Again; then need ogv sync; else need ogv sync --merge; fi
id=$(first_conflict); [ -z "$id" ] || ogv decide "$id" --keep bob
need ogv sync
expect "$(cat better.txt* | paste -sd' ')" "new1 new2 new3"
