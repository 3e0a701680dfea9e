# Input: Bob moves a.txt to notes.md and edits it. Ada lands a new notes.md together with a change to b.txt. Bob runs `sync --merge`.
# Without the fix: it brings neither file, however often it is run, and exits with 0.
# Right: `sync --merge` "brings everything", and keeps Bob's file beside the tree's.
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

up; mkdir base; lines a > base/a.txt; lines b > base/b.txt; need ogv import base; people ada bob
cd "$T/ada"; lines ada 3 > notes.md; echo ADA >> b.txt; need ogv land -m Ada
cd "$T/bob"; mv a.txt notes.md; echo BOB >> notes.md; ogv sync --merge; need ogv sync --merge
need grep -r BOB --exclude-dir=.ogv .
expect "$(paste -sd' ' b.txt)" "$(tree b.txt)"
