# Input: two files clash. In `sync --tool`, Bob merges the first by hand and saves it. At the second he quits the tool without saving, so it exits with 0 and writes nothing.
# Without the fix: the sync fails, and his merge of the first file is deleted. It is in no file, and not in .ogv.
# Right: the merge that he saved is kept, and the second file gets markers, as when a tool gives up.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base tmp; lines a 3 > base/a.txt; lines b 3 > base/b.txt; need ogv import base; people ada bob
cd "$T/ada"; sed -i 's/.2/ADA/' a.txt b.txt; need ogv land -m Ada
cd "$T/bob"; sed -i 's/.2/BOB/' a.txt b.txt
status=0; [ -z "$CONTROL" ] || status=1 # In the control the tool says that it gives up.
TMPDIR=$T/tmp show ogv sync --tool "[ -e $T/once ] && exit $status; touch $T/once; echo an hour of merging > \"\$MERGED\""
[ -e "$T/once" ] || exit 2
expect "kept in $(grep -rl 'an hour of merging' "$T/bob" "$T/tmp" | wc -l) file" "kept in 1 file"
