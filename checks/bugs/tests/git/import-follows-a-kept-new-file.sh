# Git and Ada both make n, and Git's is kept. Git then edits n.
# Right: the edit is in the tree. CONTROL=1: an import of another commit comes between.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada; need git init -b main "$T/git"
lines a > git/a; commit; need ogv git import git
cd "$T/ada"; need ogv sync; lines ada > n; need ogv land -m n; cd "$T"
lines git > git/n; commit; need ogv git import git; need ogv decide "$(conflicts)" --keep gil
[ "$CONTROL" != 1 ] || { echo z > git/z; commit; need ogv git import git; }
sed -i s/git5/EDIT/ git/n; commit; show ogv git import git
expect "$(tree n)" "$(paste -sd' ' git/n)"
