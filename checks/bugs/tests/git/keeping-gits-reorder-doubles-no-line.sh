# Input: Ada moves line 2 down in ogv. Git moves it elsewhere, and deletes line 3. That is held, and Git's side is kept.
# Right: the line is in the file once. CONTROL=1 has Ada only delete it.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; lines l > git/f; commit; need ogv git import git; people ada
cd ada; sed -i /l2/d f; [ -n "$CONTROL" ] || sed -i '/l7/a l2' f; need ogv land -m Reorder; cd ..
sed -i '/l2/d;/l3/d;/l5/a l2' git/f; commit; show ogv git import git || exit 2
[ -z "$(conflicts)" ] || need ogv decide "$(conflicts)" --keep "$(ogv conflicts | awk '/^  held/ { print $2; exit }')"
expect "$(tree f | grep -o l2 | paste -sd' ')" l2
