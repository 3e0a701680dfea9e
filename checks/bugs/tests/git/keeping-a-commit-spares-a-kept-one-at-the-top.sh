# Ada moves line 2 to the end. Git moves line 1, which is kept with `--all`. Git then adds a line above line 2, and one below it. Both are held, and are kept, the newer first.
# Right: both lines are in the file, and so is line 2. With CONTROL=1 the older is kept first.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main
bring() { printf '%s\n' "$@" > git/f; commit; need ogv git import git; }
held() { ogv conflicts | awk "/^Conflict/ { id = \$2 } /^  held/ && /git.commit=$(g rev-parse --short=12 "$1")/"' { print id, "--keep", $2; exit }'; }
bring a b c d e f; people ada
cd ada; printf '%s\n' a c d e f b > f; need ogv land -m Ada; cd ..
bring b c a d e f; need ogv decide "$(first_conflict)" --all
bring ONE b c a d e f; bring ONE b TWO c a d e f; show ogv conflicts
for back in $([ "$CONTROL" = 1 ] && echo 1 0 || echo 0 1); do choice=$(held "HEAD~$back"); [ -z "$choice" ] || show ogv decide $choice; tree f; done
expect "$(ogv cat f | grep -cxE 'ONE|TWO|b')" 3
