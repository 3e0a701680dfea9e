# Input: Bob's land moves `src` to `lib`, and is held over another file. He keeps it. In the same copy he makes a new `src/new`, and lands.
# Right: it lands in `src`, since he made the move himself, as it does if the move was not held (CONTROL=1).
. "$(dirname "$0")/../helpers/team.sh"
up; people ada; cd "$T/ada"; mkdir src; lines a > src/a; lines b > src/b; echo old > build; need ogv land -m start; cd "$T"; people bob; cd ada
[ -n "$CONTROL" ] || { echo ada > build; need ogv land -m build; }
cd "$T/bob"; echo bob > build; need ogv mv src lib; show ogv land -m move
[ -n "$CONTROL" ] || { said Held; need ogv decide "$(first_conflict)" --keep bob; }
mkdir -p src; lines n > src/new; show ogv land -m add
[ -z "$(conflicts)" ] || show ogv decide "$(first_conflict)" --keep bob
expect "$(files)" "build lib/a lib/b src/new"
