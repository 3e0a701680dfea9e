# Ada replaces lines 2 and 3. Git adds a line at the top, which lands. Then it rewrites lines 1, 2 and 3, in a commit each. Everything is kept.
# Right: each of Git's lines is there once. CONTROL=1: Git adds no line at the top.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; lines l > git/f; commit; need ogv git import git; people ada
held() { ogv conflicts | awk "/^  held/ && /git.commit=$(g rev-parse --short=12 "$1")/"' { print $2; exit }'; }
cd ada; sed -i 's/l2/ada/; /l3/d' f; need ogv land -m Edit; cd ..
[ -n "$CONTROL" ] || { sed -i '1i top' git/f; commit; }
for n in 1 2 3; do sed -i s/l$n/git$n/ git/f; commit; done; need ogv git import git; show ogv conflicts
for _ in 1 2 3; do [ -z "$(conflicts)" ] || show ogv decide "$(first_conflict)" --all; done; tree f
expect "doubled: $(ogv cat f | sort | uniq -d | paste -sd' ')" "doubled: "
