# Ada adds a last line. Git rewrites the two lines above it and reverts that, which closes the conflict. A third commit rewrites the upper line. Git's side is kept of any conflict.
# Right: the file is Git's, with Ada's line, as Git's own merge would leave it. With CONTROL=1 the third commit rewrites the first line.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main
bring() { printf '%s\n' "$@" > git/f; commit; need ogv git import git; }
held() { ogv conflicts | awk "/^Conflict/ { id = \$2 } /^  held/ && /git.commit=$(g rev-parse --short=12 "$1")/"' { print id, "--keep", $2; exit }'; }
bring a b c d e; people ada
cd ada; echo ADA >> f; need ogv land -m Ada; cd ..
bring a b c TRY; bring a b c d e
if [ "$CONTROL" = 1 ]; then bring LATER b c d e; else bring a b c LATER e; fi; show ogv conflicts
for back in 0 1; do choice=$(held "HEAD~$back"); [ -z "$choice" ] || show ogv decide $choice; done
expect "$(tree f)" "$(paste -sd' ' git/f) ADA"
