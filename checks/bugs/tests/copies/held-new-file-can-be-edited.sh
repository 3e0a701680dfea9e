# Input: Ada and Bob each create notes.md, and Bob's is held. He adds a line and lands, twice. Then he keeps his side.
# Without the fix: the second land withdraws the file's creation. The third land, and `sync --merge`, fail with `corrupt`, "a file of this
# copy has no known version". `decide` with --keep, --all or --file says "Not decided" however often it is run: only --drop works.
# Right: each land is held, and keeping Bob's side gives his five lines.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a > base/a.txt; need ogv import base; people ada bob
cd "$T/ada"; lines ada 3 > notes.md; need ogv land -m Ada
cd "$T/bob"; lines bob 3 > notes.md; need ogv land -m Bob; said '^Held'
echo bob4 >> notes.md; need ogv land -m More
echo bob5 >> notes.md; ogv land -m 'Yet more' 2>&1 | grep -v ^hint
ogv decide "$(first_conflict --mine)" --keep bob
expect "$(tree notes.md)" "bob1 bob2 bob3 bob4 bob5"
