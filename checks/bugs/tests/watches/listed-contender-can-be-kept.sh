# Input: Bob's held change to two files is dropped. He rewords one of its lines and lands, which is held. He keeps the contender by the id that `ogv conflicts` prints.
# Wrong: the list shows the id of the dropped change, with the message of the new one, and `decide --keep` says that it "is no contender".
# Right: the id that is listed can be kept.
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
cd "$T/ada"; sed -i s/a2/ADA/ a.txt; need ogv land -m Ada
cd "$T/bob"; sed -i s/a2/BOB/ a.txt; sed -i 's/b2/ONE\nTWO/' b.txt; need ogv land -m First; said '^Held'
need ogv decide "$(first_conflict)" --drop
sed -i s/TWO/THREE/ b.txt; need ogv land -m Second; said '^Held'; head -1 "$T/out"
ogv decide "$(first_conflict)" --keep "$(ogv conflicts 2>/dev/null | awk '$1 == "held" { print $2 }')"
expect "exit status $?" "exit status 0"
