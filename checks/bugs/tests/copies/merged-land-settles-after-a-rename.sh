# Input: Ada changes a line and renames the file. Bob's edit of that line is held. He runs `sync --merge`, keeps both lines, and lands.
# Without the fix: the land does not take the place of the held one. Its conflict stays open, and `decide --all` there doubles his line.
# Right: the land closes the conflict, and BOB is in the file once.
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

up; mkdir base; lines a 4 > base/old.txt; need ogv import base; people ada bob
cd "$T/ada"; sed -i s/a2/ADA/ old.txt; need ogv land -m Ada; need ogv mv old.txt new.txt; need ogv land -m Rename
cd "$T/bob"; sed -i s/a2/BOB/ old.txt; need ogv land -m Bob; said '^Held'
need ogv sync --merge; sed -i '/^[<|=>]/d; /a2/d' new.txt; need ogv land -m Merged; said '^Landed'
id=$(first_conflict); [ -z "$id" ] || need ogv decide "$id" --all
expect "${id:+still open; }$(tree new.txt)" "a1 BOB ADA a3 a4"
