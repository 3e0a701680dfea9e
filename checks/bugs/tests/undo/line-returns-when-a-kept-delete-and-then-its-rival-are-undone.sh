# Ada rewrites a line. Bob's delete of it is held, and all is kept. Bob's change is undone, and then Ada's.
# Right: the file is as it began. With CONTROL=1 the two undos are in the other order.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir base; lines f 4 > base/f; need ogv import base; people ada bob
cd "$T/ada"; sed -i s/f2/ADA/ f; need ogv land -m Ada
cd "$T/bob"; sed -i /f2/d f; need ogv land -m Bob; said '^Held'
cd "$T"; need ogv decide "$(first_conflict)" --all
for who in $([ "$CONTROL" = 1 ] && echo ada bob || echo bob ada); do show ogv undo --author "$who"; done
expect "$(tree f)" "f1 f2 f3 f4"
