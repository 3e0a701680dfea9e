# Input: Ada moves `old` to `new`. Bob's `old/n` is held with his edit of `h`, he syncs with `--merge`, and it is kept. He syncs again, and lands something else.
# Right: the tree has it once, at `new/n`. So it is with an empty file.
# With CONTROL=1, it is kept before Bob's first sync.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir -p base/old; lines l 3 > base/old/f; lines h 3 > base/h; need ogv import base; people ada bob
cd "$T/ada"; echo ada > h; need ogv mv old new; need ogv land -m Move
cd "$T/bob"; echo BOB > old/n; : > old/empty; echo bob > h; need ogv land -m Add; said '^Held'
[ "$CONTROL" = 1 ] || { show ogv sync --merge; echo bob > h; }
(cd "$T"; need ogv decide "$(first_conflict)" --keep bob) || exit 2
show ogv sync --merge; echo more >> h; show ogv land -m 'Something else'
expect "$(files)" "h new/empty new/f new/n"
