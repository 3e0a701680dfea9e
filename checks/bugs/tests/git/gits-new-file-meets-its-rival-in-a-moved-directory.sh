# Input: Ada moves `old` to `new` in ogv, and adds `new/c`. Git adds another `old/c`. It is imported.
# Right: the two meet in a conflict, or the import names the file that could not follow. CONTROL=1 leaves out Ada's `new/c`.
. "$(dirname "$0")/../helpers/team.sh"
up; need git init -q -b main git; mkdir git/old; lines a > git/old/a; lines b > git/old/b; commit
need ogv git import git; people ada
cd "$T/ada"; need ogv mv old new; need ogv land -m move
[ -n "$CONTROL" ] || { lines ada > new/c; need ogv land -m add; }
cd "$T"; lines git > git/old/c; commit; show ogv git import git || exit 2
grep -q /c "$T/out" || [ -n "$(conflicts)" ] || expect "$(files | grep -o old/c)" ""
