# Input: Ada moves `src` to `lib`. Bob, who has not synced, lands `src/new`, which is held. The move is undone. He keeps his file, as the land hinted.
# Right: it is in `src`, with the others: a move whose files are back does not count (conflicts.md). CONTROL=1 undoes the move before he lands.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada; cd "$T/ada"; mkdir src; lines a > src/a; lines b > src/b; need ogv land -m start; cd "$T"; people bob; cd ada
need ogv mv src lib; need ogv land -m move; move=$(awk '/^Landed/ { print $2 }' "$T/out")
[ -z "$CONTROL" ] || need ogv undo "$move"
cd "$T/bob"; lines n > src/new; show ogv land -m add
if [ -z "$CONTROL" ]; then said Held; need ogv undo "$move"; show ogv decide "$(conflicts)" --keep bob || exit 2; fi
expect "$(files)" "src/a src/b src/new"
