# Ada rewrites a line. Bob's delete of it is held, and keeping all changes nothing. Ada, whose file equals the tree's, edits her line again.
# Right: that lands. With CONTROL=1, Bob's edit is dropped, which leaves the same file.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir base; lines f 4 > base/f; need ogv import base; people ada bob
cd "$T/ada"; sed -i s/f2/ADA/ f; need ogv land -m Ada
cd "$T/bob"; sed -i /f2/d f; need ogv land -m Bob; said '^Held'
cd "$T"; need ogv decide "$(first_conflict)" "$([ "$CONTROL" = 1 ] && echo --drop || echo --all)"
need test "$(tree f)" = "f1 ADA f3 f4"
cd "$T/ada"; sed -i s/ADA/ADA2/ f; show ogv land -m Again; show ogv conflicts
expect "$(tree f)" "f1 ADA2 f3 f4"
