# Git's three lines clash and are kept with --all. Ada rewrites the second, and adds a line. Git reverts its commit, and a bot keeps every block.
# Right: Ada's lines are in the tree, or a conflict is still open. CONTROL=1: Git's lines did not clash when they came.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; lines l > git/f; commit; need ogv git import git; people ada
at=l5; [ -z "$CONTROL" ] || at=l1
cd ada; sed -i "s/$at/$at\nada/" f; need ogv land -m Edit; cd ..
sed -i 's/l5/l5\ng1\ng2\ng3/' git/f; commit; need ogv git import git; [ -n "$CONTROL" ] || need ogv decide $(conflicts) --all
cd ada; need ogv sync; sed -i 's/g2/mine1\nmine2/' f; need ogv land -m Rewrite; said Landed; cd ..
need g revert --no-edit HEAD; need ogv git import git; show ogv conflicts
show ogv resolve f=all --once; tree f
expect "$(ogv cat f | grep -c mine) of Ada's lines" "2 of Ada's lines"
