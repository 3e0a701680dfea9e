# Input: Bob's change, with a new file, is held. Ada decides it with --all. Before he syncs, Bob adds a line to his new file, lands and syncs.
# Without the fix: the edit is held, with "another file has that path", and the sync takes the line off his disk. `decide` with --keep or
# --all says "Not decided" however often it is run, so the line can only be dropped.
# Right: the line lands, or can be kept, or the land is refused and asks for `sync --merge`.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a > base/a.txt; need ogv import base; people ada bob
cd "$T/ada"; sed -i s/a2/ADA/ a.txt; need ogv land -m Ada
cd "$T/bob"; sed -i s/a2/BOB/ a.txt; lines new 3 > new.txt; need ogv land -m Bob; said '^Held'
cd "$T/ada"; need ogv decide "$(first_conflict)" --all
cd "$T/bob"; echo more >> new.txt
ogv land -m More || { need ogv sync --merge; need ogv land -m More; }
need ogv sync; id=$(first_conflict); [ -z "$id" ] || ogv decide "$id" --keep bob
expect "$(tree new.txt)" "new1 new2 new3 more"
