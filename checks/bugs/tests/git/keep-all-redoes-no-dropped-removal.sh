# Input: Ada rewrites line 2. A Git commit rewrites it too and deletes line 5, and is dropped. The next rewrites lines 2 and 6, and all is kept.
# Right: line 5 is still there, as only the dropped commit removed it. CONTROL=1 has the second commit rewrite line 8 instead of 6.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; lines l > git/f; commit; need ogv git import git; people ada
cd ada; sed -i s/l2/ada/ f; need ogv land -m Rewrite; cd ..
sed -i 's/l2/one/;/l5/d' git/f; commit; need ogv git import git; need ogv decide "$(conflicts)" --drop
next=l6; [ -z "$CONTROL" ] || next=l8
sed -i "s/one/two/;s/$next/next/" git/f; commit; need ogv git import git; show ogv conflicts
for id in $(conflicts); do show ogv decide "$id" --all || exit 2; done
expect "$(tree f | grep -o l5)" l5
