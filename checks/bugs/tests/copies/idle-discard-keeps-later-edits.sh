# Input: `ogv sync --discard a.txt`, where a.txt has no change, brings Ada's new line DEBUG into b.txt. Bob removes that line, changes
# another, lands and syncs.
# Without the fix: the land says "Landed", but is made against b.txt as it was before the sync. DEBUG stays in the tree, and the next
# sync puts it back on Bob's disk. His deletion is in no operation and no conflict.
# Right: the tree has what Bob landed.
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
cd "$T/ada"; sed -i 's/b4/b4\nDEBUG/' b.txt; need ogv land -m 'Add a line'
cd "$T/bob"; need ogv sync --discard a.txt; need grep DEBUG b.txt
sed -i '/DEBUG/d; s/b8/BOB/' b.txt; meant=$(paste -sd' ' b.txt)
need ogv land -m 'Remove that line'; cat "$T/out"; need ogv sync
expect "tree $(tree b.txt); disk $(paste -sd' ' b.txt)" "tree $meant; disk $meant"
