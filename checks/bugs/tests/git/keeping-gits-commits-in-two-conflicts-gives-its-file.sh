# Ada deletes lines 1 and 2. Git rewrites line 2, then line 1, then line 3, and then adds a line at the top. The newest commit in each conflict is kept, newest first.
# Right: the file is Git's.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; lines l > git/f; commit; need ogv git import git; people ada
held() { ogv conflicts | awk "/^Conflict/ { id = \$2 } /^  held/ && /git.commit=$(g rev-parse --short=12 "$1")/"' { print id, "--keep", $2; exit }'; }
cd ada; sed -i 1,2d f; need ogv land -m Delete; cd ..
for edit in 's/l2/two\nmore/' s/l1/one/ s/l3/three/ '1i top'; do sed -i "$edit" git/f; commit; done
need ogv git import git; show ogv conflicts
for back in 0 1 2 3; do choice=$(held "HEAD~$back"); [ -z "$choice" ] || show ogv decide $choice; done
expect "$(tree f)" "$(paste -sd' ' git/f)"
