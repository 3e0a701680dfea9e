# Ada rewrites line 1. Git rewrites it too and reverts that, and all is kept. Git then removes the line, which is held, and all is kept again.
# Right: the line is gone. With CONTROL=1 the revert writes another text.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main
bring() { printf '%s\n' "$@" > git/f; commit; need ogv git import git; }
keep_all() { show ogv conflicts; for id in $(conflicts); do need ogv decide "$id" --all; done; }
bring a b c d; people ada
cd ada; sed -i s/a/ADA/ f; need ogv land -m Ada; cd ..
bring TRY b c d; bring "$([ "$CONTROL" = 1 ] && echo other || echo a)" b c d; keep_all
bring b c d; keep_all
expect "$(tree f)" "ADA b c d"
