# Git merges an export, and resolves a conflict at line 2. Right: a line far from it, which Ada deleted since its import, stays deleted. CONTROL=1: no clash at line 2.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; lines l > git/f; commit; need ogv git import git; people ada
cd ada; sed -i 's/l2/ada/' f; need ogv land -m Edit; cd ..; need ogv git export git
if [ -z "$CONTROL" ]; then sed -i 's/l2/gil/' git/f; commit; need ogv git import git; need ogv decide $(conflicts) --drop; fi
sed -i 's/l7/l7\nnew/' git/f; commit; need ogv git import git
cd ada; need ogv sync; sed -i '/new/d' f; need ogv land -m Delete f; said Landed; cd ..
need g merge -X theirs ogv; show ogv git import git
expect "$(tree f) [$(conflicts)]" "l1 ada l3 l4 l5 l6 l7 l8 l9 []"
