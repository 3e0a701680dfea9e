# Input: Bob's change, with a new file, is held. Ada decides it with --all. Before he syncs, Bob deletes his new file, lands and syncs.
# Without the fix: "Nothing to land", and the sync brings the file back.
# Right: the delete lands, or the land is refused and asks for `sync --merge`.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a > base/a.txt; need ogv import base; people ada bob
cd "$T/ada"; sed -i s/a2/ADA/ a.txt; need ogv land -m Ada
cd "$T/bob"; sed -i s/a2/BOB/ a.txt; lines new 3 > new.txt; need ogv land -m Bob; said '^Held'
cd "$T/ada"; need ogv decide "$(first_conflict)" --all
cd "$T/bob"; rm new.txt
ogv land -m Delete || { need ogv sync --merge; need ogv land -m Delete; }
need ogv sync
expect "$(ogv ls | paste -sd' ')" "a.txt"
