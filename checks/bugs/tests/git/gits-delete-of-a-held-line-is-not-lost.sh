# Ada changes line 5. Git's first commit changes it too and adds a line above. Its second deletes that added line. Everything is kept.
# Right: the deleted line is not in the file. CONTROL=1: the first commit is kept before the second is imported.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; lines l > git/f; commit; need ogv git import git; people ada
held() { ogv conflicts | awk "/^  held/ && /git.commit=$(g rev-parse --short=12 "$1")/"' { print $2; exit }'; }
cd ada; sed -i s/l5/ada/ f; need ogv land -m Edit; cd ..
sed -i 's/l5/five/; s/l1/l1\ndebug/' git/f; commit; need ogv git import git; [ -z "$CONTROL" ] || need ogv decide "$(first_conflict)" --all
sed -i /debug/d git/f; commit; show ogv git import git; show ogv conflicts
for id in $(conflicts); do show ogv decide "$id" --all; done
expect "$(tree f)" "l1 l2 l3 l4 ada five l6 l7 l8 l9"
