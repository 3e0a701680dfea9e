# Input: Ada rewrites line 3, and then adds a line below line 5. Git rewrites lines 4, 5 and 2, in three commits, which are held. The newest is kept, and then the one before.
# Right: the file is Git's.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; lines l > git/f; commit; need ogv git import git; people ada
held() { ogv conflicts | awk "/^Conflict/ { id = \$2 } /^  held/ && /git.commit=$(g rev-parse --short=12 "$1")/"' { print id, "--keep", $2; exit }'; }
cd ada; sed -i s/l3/ada/ f; need ogv land -m Rewrite; cd ..
sed -i s/l4/four/ git/f; commit; need ogv git import git
cd ada; sed -i '/l5/a more' f; need ogv land -m Add; cd ..
for edit in s/l5/five/ s/l2/two/; do sed -i "$edit" git/f; commit; need ogv git import git; done; show ogv conflicts
for back in 0 1 2; do choice=$(held "HEAD~$back"); [ -z "$choice" ] || show ogv decide $choice; done
expect "$(tree f)" "$(paste -sd' ' git/f)"
