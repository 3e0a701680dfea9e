# Input: Bob's change, with a new file, is held. Ada decides it with --all. Before he syncs, Bob adds a line to his new file, lands and syncs.
# Without the fix: the edit is held, with "another file has that path", and the sync takes the line off his disk. `decide` with --keep or
# --all says "Not decided" however often it is run, so the line can only be dropped.
# Right: the line lands, or can be kept, or the land is refused and asks for `sync --merge`.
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
cd "$T/ada"; sed -i s/a2/ADA/ a.txt; need ogv land -m Ada
cd "$T/bob"; sed -i s/a2/BOB/ a.txt; lines new 3 > new.txt; need ogv land -m Bob; said '^Held'
cd "$T/ada"; need ogv decide "$(first_conflict)" --all
cd "$T/bob"; echo more >> new.txt
ogv land -m More || { need ogv sync --merge; need ogv land -m More; }
need ogv sync; id=$(first_conflict); [ -z "$id" ] || ogv decide "$id" --keep bob
expect "$(tree new.txt)" "new1 new2 new3 more"
