# Ada changes line 5. Git's first commit changes it too and adds a line above; its second rewrites that added line, and its third rewrites line 5 again. The third is kept.
# Right: the file is Git's, or the second commit is still in a conflict. CONTROL=1: the third commit also rewrites the added line.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; lines l > git/f; commit; need ogv git import git; people ada
held() { ogv conflicts | awk "/^  held/ && /git.commit=$(g rev-parse --short=12 "$1")/"' { print $2; exit }'; }
cd ada; sed -i s/l5/ada/ f; need ogv land -m Edit; cd ..
sed -i 's/l5/five/; s/l1/l1\nbug/' git/f; commit; sed -i s/bug/fix/ git/f; commit
sed -i "s/five/FIVE/; ${CONTROL:+s/fix/FIX/}" git/f; commit; need ogv git import git; show ogv conflicts
show ogv decide "$(first_conflict)" --keep "$(held HEAD)"
[ -z "$(conflicts)" ] || { echo "right: a conflict is still open"; exit 0; }
expect "$(tree f)" "$(paste -sd' ' git/f)"
