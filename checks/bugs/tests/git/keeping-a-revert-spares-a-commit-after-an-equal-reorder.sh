# Ada swaps b and c. Git rewrites c and d and reverts that, and both are held. Git makes her swap too, and rewrites e. Its held commits are kept, oldest first.
# Right: the file is Git's.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main
bring() { printf '%s\n' "$@" > git/f; commit; need ogv git import git; }
held() { ogv conflicts | awk "/^Conflict/ { id = \$2 } /^  held/ && /git.commit=$(g rev-parse --short=12 "$1")/"' { print id, "--keep", $2; exit }'; }
land() { cd ada; need ogv sync; printf '%s\n' "$@" > f; need ogv land -m Ada; cd ..; }
bring a b c d e f g; people ada; land a c b d e f g; bring a b c d e f g END
bring a b TRY e f g END; bring a b c d e f g END; bring a c b d e f g END; bring a c b d LATER f g END; show ogv conflicts
for back in 2 1 0; do choice=$(held "HEAD~$back"); [ -z "$choice" ] || need ogv decide $choice; done
expect "$(tree f)" "$(paste -sd' ' git/f)"
