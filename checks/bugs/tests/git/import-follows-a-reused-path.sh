# Input: in ogv, Ada moves a.txt to b.txt and writes a new a.txt. An unrelated commit is imported. Then Git makes its a.txt executable and
# renames it to c.txt, and that is imported.
# Without the fix: with no clash reported, Ada's new file is renamed to c.txt and made executable. Git's edits of a.txt also go to the new file,
# if they fit there. Without the import in between, the change goes to b.txt, as it should.
# Right: Ada's new a.txt stays as it is, and the two moves of the old file meet in a conflict.
. "$(dirname "$0")/../helpers/team.sh"
commit_and_import() { need git -C "$T/git" add -A; need git -C "$T/git" commit -m change; cd "$T"; need ogv git import "$T/git"; }

up; need git init git; lines old > git/a.txt; commit_and_import; people ada
cd "$T/ada"; need ogv mv a.txt b.txt; lines new 3 > a.txt; need ogv land -m 'Move it, and start afresh'
echo x > "$T/git/other.txt"; commit_and_import
chmod +x git/a.txt; mv git/a.txt git/c.txt; commit_and_import; cat "$T/out"
expect "a.txt [$(tree a.txt)]; c.txt [$(tree c.txt)]" "a.txt [new1 new2 new3]; c.txt []"
