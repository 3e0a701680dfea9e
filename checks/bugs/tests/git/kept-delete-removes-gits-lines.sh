# Git's line g clashes with Ada's and both are kept. Git then deletes g and the line above. Right: after keeping Git's edit, g is gone. CONTROL=1: Git deletes only g.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; lines l > git/f; commit; need ogv git import git; people ada
cd ada; sed -i 's/l5/ada/' f; need ogv land -m Edit; cd ..
sed -i 's/l5/g/' git/f; commit; need ogv git import git; need ogv decide $(conflicts) --all; tree f
sed -i '/^g$/d' git/f; [ -n "$CONTROL" ] || sed -i '/l4/d' git/f
commit; need ogv git import git; show ogv conflicts; show ogv decide $(conflicts) --keep gil; tree f
expect "$(ogv cat f | grep -cx g) g" "0 g"
