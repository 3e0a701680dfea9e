# Input: Bob lands a new file. Ada's new file at that path is held. Cy keeps Ada's, which deletes Bob's. Then `ogv undo --author ada`.
# Wrong: the path is empty, no conflict is open, and the undo does not mention Bob's file.
# Right: Bob's text is back, as it is when the two contend for a line of one file; or the undo says what it left. CONTROL=1 has them contend for a line.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada bob cy
if [ "$CONTROL" = 1 ]; then cd "$T/cy"; echo OLD > f; need ogv land -m start; for w in ada bob; do cd "$T/$w"; need ogv sync; done; fi
cd "$T/bob"; echo BOB > f; need ogv land -m bob
cd "$T/ada"; echo ADA > f; need ogv land -m ada; said Held
cd "$T/cy"; need ogv conflicts; need ogv decide "$(conflicts)" --keep ada
cd "$T"; show ogv undo --author ada || exit 2
if grep -q -e bob -e 'in part' "$T/out" || [ -n "$(conflicts)" ]; then exit 0; fi
expect "$(tree f)" BOB
