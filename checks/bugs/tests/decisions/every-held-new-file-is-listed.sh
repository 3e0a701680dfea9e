# Input: Ada lands new files x.txt and y.txt. Bob lands his own x.txt and y.txt with --each-file, and syncs.
# Wrong: the sync takes his y.txt off the disk, and `ogv conflicts`, `conflicts --mine` and `status` name only x.txt.
# Right: every held file is named in an open conflict.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a > base/a.txt; need ogv import base; people ada bob
cd "$T/ada"; lines adax 2 > x.txt; lines aday 2 > y.txt; need ogv land -m Ada
cd "$T/bob"; lines boby 2 > y.txt
[ -z "$CONTROL" ] || need ogv land --each-file -m Bob # The control lands the two files one at a time.
lines bobx 2 > x.txt; show ogv land --each-file -m Bob; said Held
show ogv sync; show ogv status; need ogv --json conflicts --mine --full
expect "$(grep -o 'bob[xy]1' "$T/out" | sort -u | paste -sd' ')" "bobx1 boby1"
