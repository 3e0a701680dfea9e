# Input: Bob's change to a.txt and to the binary logo.bin is held, as Ada has changed the binary. He runs `sync --merge`, which sets his
# binary aside as logo.bin.yours, and lands without having merged or discarded it.
# Without the fix: a.txt lands alone, and the whole held change is withdrawn. His binary is then in no conflict, only in the `.yours` file.
# Right: "a land that replaces a held change must have all of its files, apart from those that you have discarded", so it is refused.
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

up; mkdir base; lines a > base/a.txt; printf '\0base' > base/logo.bin; need ogv import base; people ada bob
cd "$T/ada"; printf '\0ada' > logo.bin; need ogv land -m Ada
cd "$T/bob"; printf '\0bob' > logo.bin; sed -i s/a2/BOB/ a.txt; need ogv land -m Bob; said '^Held'
need ogv sync --merge; said logo.bin.yours
ogv land -m Again; status=$?
expect "exit status $status; $(ogv conflicts 2>/dev/null | grep -c ^Conflict) open" "exit status 1; 1 open"
