# Ada rewrites d. Git's rewrite of c is held and dropped. Git adds DEBUG below that line, and removes it again. Both are held, and all is kept.
# Right: DEBUG is not in the file. With CONTROL=1 the first commit is not dropped.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main
bring() { printf '%s\n' "$@" > git/f; commit; need ogv git import git; }
bring a b c d e; people ada
cd ada; sed -i s/d/ADA/ f; need ogv land -m Ada; cd ..
bring a b GIT d e; [ "$CONTROL" = 1 ] || need ogv decide "$(first_conflict)" --drop
bring a b GIT DEBUG d e; bring a b GIT d e; show ogv conflicts
for id in $(conflicts); do show ogv decide "$id" --all; done
need test -z "$(conflicts)"; tree f
expect "$(ogv cat f | grep -c DEBUG)" 0
