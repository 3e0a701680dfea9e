# Input: Ada lands new files x.txt and y.txt. Bob lands his own x.txt and y.txt with --each-file. He looks at `ogv conflicts y.txt`, and decides the id that it prints with a merged y.txt.
# Wrong: both contests have one id. The decision writes the merged y.txt into x.txt, and removes both authors' x.txt, which was not shown. y.txt stays as it was.
# Right: y.txt gets the merged text, and x.txt is untouched.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a > base/a.txt; need ogv import base; people ada bob
cd "$T/ada"; lines adax 2 > x.txt; lines aday 2 > y.txt; need ogv land -m Ada
cd "$T/bob"; lines boby 2 > y.txt
[ -z "$CONTROL" ] || need ogv land --each-file -m Bob # The control lands the two files one at a time.
lines bobx 2 > x.txt; need ogv land --each-file -m Bob; said Held
show ogv conflicts y.txt; said 'in y.txt'; id=$(awk '/^Conflict/ { print $2 }' "$T/out")
lines mergedy 2 > "$T/merged"; show ogv decide "$id" --file "$T/merged"
expect "x.txt [$(tree x.txt)]; y.txt [$(tree y.txt)]" "x.txt [adax1 adax2]; y.txt [mergedy1 mergedy2]"
