# Input: Ada changes a line and renames the file. Bob's edit of that line is held. He runs `sync --merge`, keeps both lines, and lands.
# Without the fix: the land does not take the place of the held one. Its conflict stays open, and `decide --all` there doubles his line.
# Right: the land closes the conflict, and BOB is in the file once.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a 4 > base/old.txt; need ogv import base; people ada bob
cd "$T/ada"; sed -i s/a2/ADA/ old.txt; need ogv land -m Ada; need ogv mv old.txt new.txt; need ogv land -m Rename
cd "$T/bob"; sed -i s/a2/BOB/ old.txt; need ogv land -m Bob; said '^Held'
need ogv sync --merge; sed -i '/^[<|=>]/d; /a2/d' new.txt; need ogv land -m Merged; said '^Landed'
id=$(first_conflict); [ -z "$id" ] || need ogv decide "$id" --all
expect "${id:+still open; }$(tree new.txt)" "a1 BOB ADA a3 a4"
