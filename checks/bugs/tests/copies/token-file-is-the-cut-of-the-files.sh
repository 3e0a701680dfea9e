# Input: the recipe "CI with no Git": clone, test, and `ogv tag green --at "$(cat .ogv/token)"`. The build runs `ogv log -1` for its version, and Ada lands a broken line meanwhile.
# Without the fix: the tag, which never moves, names a tree with Ada's line, which the build never had.
# Right: the tag names the tree that was tested.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a 3 > base/a.txt; need ogv import base; people ada build
cd "$T/ada"; sed -i 's/a2/BROKEN/' a.txt; need ogv land -m Ada
cd "$T/build"; [ -n "$CONTROL" ] || need ogv log -1 --oneline
need ogv tag green --at "$(cat .ogv/token)"
expect "$(tree a.txt --at green)" "$(paste -sd' ' a.txt)"
