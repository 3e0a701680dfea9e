# Input: Ada moves line 2 further down in ogv. Git deletes that line. It is imported.
# Right: the line is gone, or the two meet in a conflict. CONTROL=1 has Ada move another line.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; lines l > git/f; commit; need ogv git import git; people ada
moved=l2; [ -z "$CONTROL" ] || moved=l5
cd ada; sed -i "/$moved/d;/l7/a $moved" f; need ogv land -m Reorder; cd ..
sed -i /l2/d git/f; commit; show ogv git import git || exit 2
[ -n "$(conflicts)" ] || expect "$(tree f | grep -o l2)" ""
