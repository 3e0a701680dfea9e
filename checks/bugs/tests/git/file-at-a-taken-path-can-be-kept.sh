# Input: Ada lands a new c.txt together with an edit of another file. Git adds its own c.txt, and that is imported.
# Without the fix: there are two conflicts, neither with Git's lines or Ada's. One is "malformed, so it can only be dropped". Git's c.txt cannot be kept or merged.
# Right: one conflict shows both files, and `--all` gives the lines of both.
. "$(dirname "$0")/../helpers/team.sh"

up; need git init -b main git; lines a 3 > git/a.txt; commit; need ogv git import git; people ada
cd "$T/ada"; lines ada 2 > c.txt
[ -z "$CONTROL" ] || need ogv land -m Ada # The control lands the new file by itself.
echo ADA >> a.txt; need ogv land -m Ada; cd "$T"
lines git 2 > git/c.txt; commit; need ogv git import git; said c.txt
show ogv conflicts
for id in $(conflicts); do show ogv decide "$id" --all; done
expect "$(tree c.txt)" "ada1 ada2 git1 git2"
