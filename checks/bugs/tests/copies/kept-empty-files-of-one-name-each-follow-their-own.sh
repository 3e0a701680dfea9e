# Bob's empty `old/__init__.py` and `old/p/__init__.py` are held with his edit of `h`. Ada moves `old` to `new`, he syncs with `--merge`, and they are kept.
# Right: after his next sync and land, the tree has each once, in `new`. With CONTROL=1 the two have different names.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir -p base/old; lines l 3 > base/old/f; lines h 3 > base/h; need ogv import base; people ada bob
cd "$T/ada"; echo ada > h; need ogv land -m Edit
second=p/$([ "$CONTROL" = 1 ] && echo other || echo __init__).py
cd "$T/bob"; mkdir old/p; : > old/__init__.py; : > "old/$second"; echo bob > h; need ogv land -m Add; said '^Held'
(cd "$T/ada"; need ogv mv old new; need ogv land -m Move) || exit 2
show ogv sync --merge; echo bob > h
(cd "$T"; need ogv decide "$(first_conflict)" --keep bob) || exit 2
show ogv sync --merge; echo more >> h; show ogv land -m 'Something else'
expect "$(files)" "h new/__init__.py new/f new/$second"
