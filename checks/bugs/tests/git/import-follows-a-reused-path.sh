# Input: in ogv, Ada moves a.txt to b.txt and writes a new a.txt. An unrelated commit is imported. Then Git makes its a.txt executable and
# renames it to c.txt, and that is imported.
# Without the fix: with no clash reported, Ada's new file is renamed to c.txt and made executable. Git's edits of a.txt also go to the new file,
# if they fit there. Without the import in between, the change goes to b.txt, as it should.
# Right: Ada's new a.txt stays as it is, and the two moves of the old file meet in a conflict.
set -u
OGV=${OGV:-ogv}; T=$(mktemp -d); export OGV_HOME=$T/home; unset OGV_KEY; cd "$T"
ogv() { command "$OGV" "$@"; }
trap 'cd /; ogv cluster down "$T/c" >/dev/null 2>&1; rm -rf "$T"' EXIT
need() { "$@" >"$T/out" 2>&1 || { cat "$T/out"; echo "could not set the scene: $*"; exit 2; }; }
said() { grep -q "$1" "$T/out" || { cat "$T/out"; echo "could not set the scene: expected '$1'"; exit 2; }; }
up() { need "${1:-ogv}" cluster up "$T/c" --nodes 1 --regions 1 --json; export OGV_URL=$(grep -o 'https://[^"]*' "$T/out" | sed -n 1p); }
people() { for w in "$@"; do need ogv key new "$T/$w.key" --name "$w"; need ogv clone "$OGV_URL" "$T/$w" --key "$T/$w.key"; done; }
lines() { seq -f "$1%g" 1 "${2:-9}"; }
tree() { (cd "$T"; ogv cat "$1" 2>/dev/null | paste -sd' '); }
first_conflict() { ogv conflicts "$@" 2>/dev/null | awk '/^Conflict/ { print $2; exit }'; }
expect() { echo "right: $2"; echo "got:   $1"; [ "$1" = "$2" ]; exit; }
export GIT_CONFIG_GLOBAL=/dev/null GIT_AUTHOR_NAME=gil GIT_AUTHOR_EMAIL=gil@example.com GIT_COMMITTER_NAME=gil GIT_COMMITTER_EMAIL=gil@example.com
commit_and_import() { need git -C "$T/git" add -A; need git -C "$T/git" commit -m change; cd "$T"; need ogv git import "$T/git"; }

up; need git init git; lines old > git/a.txt; commit_and_import; people ada
cd "$T/ada"; need ogv mv a.txt b.txt; lines new 3 > a.txt; need ogv land -m 'Move it, and start afresh'
echo x > "$T/git/other.txt"; commit_and_import
chmod +x git/a.txt; mv git/a.txt git/c.txt; commit_and_import; cat "$T/out"
expect "a.txt [$(tree a.txt)]; c.txt [$(tree c.txt)]" "a.txt [new1 new2 new3]; c.txt []"
