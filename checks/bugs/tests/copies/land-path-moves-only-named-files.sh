# Input: Bob splits src: a.txt goes to lib, b.txt goes to tools, and c.txt is deleted. He lands only the first part, with `ogv land lib`.
# Without the fix: b.txt and c.txt are moved to lib as well, "as they were added meanwhile". The tree has paths that nobody made, and the rest of his work is then held against his own land.
# Right: only a.txt moves, and the second land gives the tree that he has.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir -p base/src base/lib base/tools; for f in src/a src/b src/c lib/l tools/t; do lines "$f" > "base/$f.txt"; done; need ogv import base; people bob
cd bob; mv src/a.txt lib/; mv src/b.txt tools/; rm src/c.txt
[ -n "$CONTROL" ] || rmdir src # The control leaves the empty directory.
show ogv land -m First lib; first=$(files); show ogv land -m Rest
expect "$first / $(files)" "lib/a.txt lib/l.txt src/b.txt src/c.txt tools/t.txt / lib/a.txt lib/l.txt tools/b.txt tools/t.txt"
