# Input: `sync --merge` is killed, or finds the disk full, while it copies Bob's binary to NAME.yours. Here a limit on file sizes stops it.
# Without the fix: a truncated logo.bin.yours stays, and `status` calls it "your version". The next sync puts the real one in logo.bin.yours-2.
# Right: "every file is whole".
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

up; mkdir base; printf '\0base' > base/logo.bin; need ogv import base; people ada bob
cd "$T/ada"; printf '\0ada' > logo.bin; need ogv land -m Ada
cd "$T/bob"; { printf '\0'; head -c 1000000 /dev/urandom; } > logo.bin; cp logo.bin "$T/mine"
(ulimit -c 0 -f 500; "$OGV" sync --merge; true) >/dev/null 2>&1
need ogv sync --merge; ogv status
torn=; for file in logo.bin.yours*; do cmp -s "$file" "$T/mine" || torn+="$file ($(wc -c < "$file") of 1000001 bytes)"; done
expect "torn: [$torn]" "torn: []"
