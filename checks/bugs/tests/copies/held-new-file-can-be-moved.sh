# Input: Ada and Bob each create notes.md, and Bob's is held. He moves his to bob-notes.md, lands and syncs. If that is held too, he keeps it.
# Without the fix: the second land withdraws the file's creation and sends only the move. The conflict has none of his lines, the sync
# removes his file from the disk, and `decide --keep` says "Landed" and gives an empty bob-notes.md.
# Right: bob-notes.md has his three lines.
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

up; mkdir base; lines a > base/a.txt; need ogv import base; people ada bob
cd "$T/ada"; lines ada 3 > notes.md; need ogv land -m Ada
cd "$T/bob"; lines bob 3 > notes.md; need ogv land -m Bob; said '^Held'
need ogv mv notes.md bob-notes.md; need ogv land -m 'Use a free name'; head -2 "$T/out"; need ogv sync
id=$(first_conflict --mine); [ -z "$id" ] || ogv decide "$id" --keep bob
need ogv sync
expect "tree [$(tree bob-notes.md)]; disk [$(paste -sd' ' bob-notes.md)]" "tree [bob1 bob2 bob3]; disk [bob1 bob2 bob3]"
