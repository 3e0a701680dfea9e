# Input: Bob moves a text file of 6 MB with a plain `mv`, and changes one of its 200,000 lines. Ada has not synced, and edits another line.
# Without the fix: it lands as a delete and a new file. Bob becomes the author of every line, and Ada's edit is held: "someone else deleted it".
# Right: a plain `mv` is seen "if at least half of the file is unchanged", and text of up to 64 MiB keeps its authors.
. "$(dirname "$0")/../helpers/team.sh"

count=200000; [ -z "$CONTROL" ] || count=100000 # The control's file is under 4 MiB.
up; mkdir base; seq -f 'line %g of a long text file' 1 $count > base/big.txt; need ogv import base; people ada bob
cd "$T/bob"; mv big.txt data.txt; sed -i '5s/.*/BOB/' data.txt; show ogv status; need ogv land -m Move
cd "$T/ada"; sed -i '50s/.*/ADA/' big.txt; show ogv land -m Ada; said=$(head -c 4 "$T/out")
expect "$said, line 1 by $(ogv blame data.txt -L 1,1 | awk '{ print $4 }')" "Land, line 1 by admin"
