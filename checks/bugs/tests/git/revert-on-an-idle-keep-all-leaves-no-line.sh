# Ada replaces b and c. Git removes b, and then rewrites c. All is kept of the removal, which changes nothing. Git reverts the rewrite, and all is kept of both.
# Right: the line that Git reverted is not in the file.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main
bring() { printf '%s\n' "$@" > git/f; commit; need ogv git import git; }
held() { ogv conflicts | awk "/^Conflict/ { id = \$2 } /^  held/ && /git.commit=$(g rev-parse --short=12 "$1")/"' { print id, "--keep", $2; exit }'; }
land() { cd ada; need ogv sync; printf '%s\n' "$@" > f; need ogv land -m Ada; cd ..; }
keep_all() { choice=$(held "$1"); [ -z "$choice" ] || need ogv decide "${choice%% *}" --all; }
bring a b c d e; people ada; land a ADA d e
bring a c d e; bring a TRY d e; keep_all HEAD~1
bring a c d e; show ogv conflicts; keep_all HEAD~1; keep_all HEAD; need test -z "$(conflicts)"; tree f
expect "$(ogv cat f | grep -c TRY)" 0
