# Input: Ada changes a.txt and data.txt together. Bob's a.txt clashes, and a program of his has data.txt open for writing. In `sync --tool` he merges a.txt by hand, and saves it.
# Without the fix: only then does the sync see that data.txt must stay, and a.txt with it. It deletes his merge, and exits with 0.
# Right: the tool is not run for a file that must stay, or its result is kept.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base tmp; lines a 3 > base/a.txt; lines d 3 > base/data.txt; need ogv import base; people ada bob
cd "$T/ada"; sed -i 's/.2/ADA/' a.txt data.txt; need ogv land -m Ada
cd "$T/bob"; sed -i 's/a2/BOB/' a.txt
[ -n "$CONTROL" ] || { sleep 60 >> data.txt & STARTED=$!; sleep 0.3; }
TMPDIR=$T/tmp show ogv sync --tool "touch $T/ran; echo an hour of merging > \"\$MERGED\""
[ -e "$T/ran" ] || exit 0
expect "kept in $(grep -rl 'an hour of merging' "$T/bob" "$T/tmp" | wc -l) file" "kept in 1 file"
