# Input: Ada moves `old` to `new` in ogv. Git adds `old/c` and `old/d`, which are imported. Git then deletes `old/c` and renames `old/d`. Nobody in ogv has touched either.
# Right: both changes apply, with no conflict. CONTROL=1 leaves out Ada's move.
. "$(dirname "$0")/../helpers/team.sh"
up; need git init -q -b main git; mkdir git/old; lines a > git/old/a; lines b > git/old/b; commit
need ogv git import git; people ada
[ -n "$CONTROL" ] || { cd "$T/ada"; need ogv mv old new; need ogv land -m move; cd "$T"; }
lines c > git/old/c; lines d > git/old/d; commit; need ogv git import git
need g rm old/c; need g mv old/d old/e; commit; show ogv git import git || exit 2
expect "$(files | sed 's,[a-z]*/,,g'), $(conflicts | wc -l) conflicts" "a b e, 0 conflicts"
