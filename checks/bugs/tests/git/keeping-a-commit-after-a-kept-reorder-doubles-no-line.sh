# Ada replaces a and b, and later c. Git swaps b and c, and then adds two lines. The swap is kept with `--all`, and then the second commit.
# Right: no line is there twice.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main
bring() { printf '%s\n' "$@" > git/f; commit; need ogv git import git; }
held() { ogv conflicts | awk "/^Conflict/ { id = \$2 } /^  held/ && /git.commit=$(g rev-parse --short=12 "$1")/"' { print id, "--keep", $2; exit }'; }
land() { cd ada; need ogv sync; printf '%s\n' "$@" > f; need ogv land -m Ada; cd ..; }
keep_all() { choice=$(held "$1"); [ -z "$choice" ] || need ogv decide "${choice%% *}" --all; }
bring a b c d; people ada; land ADA c d
bring a c b d; bring ONE a c b TWO d; land ADA MORE d
keep_all HEAD~1; show ogv conflicts; choice=$(held HEAD); [ -z "$choice" ] || need ogv decide $choice; tree f
expect "$(ogv cat f | sort | uniq -d)" ""
