# Input: Ada changes line 2 in ogv. Git's first commit changes lines 2 and 8, and is held. Git's second commit changes only line 8 again.
# The conflict is decided with --all.
# Without the fix: the second commit's contender repeats the first one's line 2, and does not replace its line 8. The file gets GIT2 twice,
# and also the line GIT8 that Git had replaced.
# Right: GIT2 is there once, and GIT8 is gone.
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

up; need git init git; lines a > git/a.txt; commit_and_import; people ada
cd "$T/ada"; sed -i s/a2/ADA/ a.txt; need ogv land -m Ada
sed -i 's/a2/GIT2/; s/a8/GIT8/' "$T/git/a.txt"; commit_and_import; said 'Changed both'
sed -i s/GIT8/NEWER8/ "$T/git/a.txt"; commit_and_import
for n in 1 2 3; do id=$(first_conflict); [ -z "$id" ] || need ogv decide "$id" --all; done
expect "$(tree a.txt)" "a1 ADA GIT2 a3 a4 a5 a6 a7 NEWER8 a9"
