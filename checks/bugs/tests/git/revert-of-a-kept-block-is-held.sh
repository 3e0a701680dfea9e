# Git's three lines clash and are kept with --all. Ada edits one. Git reverts its commit. Right: the revert is applied or held. CONTROL=1: Ada does not edit them.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; lines l > git/f; commit; need ogv git import git; people ada
cd ada; sed -i 's/l5/l5\nada/' f; need ogv land -m Edit; cd ..
sed -i 's/l5/l5\ng1\ng2\ng3/' git/f; commit; need ogv git import git; need ogv decide $(conflicts) --all
if [ -z "$CONTROL" ]; then cd ada; need ogv sync; sed -i 's/g2/g2-fixed/' f; need ogv land -m Typo; said Landed; cd ..; fi
need g revert --no-edit HEAD; show ogv git import git; tree f
expect "$([ -n "$(conflicts)" ] || ! ogv cat f | grep -q g1 && echo "applied or held" || echo "dropped in silence")" "applied or held"
