# Input: Bob's `src/bob` is held with his edit of `top`. Ada moves `src` to `lib`, and that is undone. He keeps his change.
# Right: the file is in `src`, with the others. So is Cy's, which is held after it has followed the move.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada; cd "$T/ada"; mkdir src; lines a > src/a; lines b > src/b; lines t > top; need ogv land -m start; cd "$T"; people bob cy
add() { (cd "$T/$1"; lines n > "src/$1"; echo "$1" > top; show ogv land -m add; said Held) || exit 2; }
cd "$T/ada"; echo ada > top; need ogv land -m edit
add bob; first=$(conflicts)
need ogv mv src lib; need ogv land -m move; move=$(awk '/^Landed/ { print $2 }' "$T/out")
add cy
need ogv undo "$move"; show ogv decide "$first" --all; show ogv decide "$(conflicts)" --all
expect "$(files)" "src/a src/b src/bob src/cy top"
