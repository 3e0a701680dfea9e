# Input: Bob replaces the directory d by a file d, with --each-file. Ada has changed d/f, so the delete is held and his file waits for its
# path. He then rewrites d and lands.
# Wrong: "Landed", with `"held": false` and no conflict, but the tree has no file d.
# Right: "Held", with the conflict over the path.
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

up; mkdir -p base/d; lines a > base/d/f; need ogv import base; people ada bob
cd "$T/ada"; sed -i s/a2/ADA/ d/f; need ogv land -m Ada
cd "$T/bob"; rm -r d; lines first 3 > d; need ogv land -m Bob --each-file; said '^Held'
lines second 3 > d; ogv land -m Again 2>&1 | tee "$T/said"
echo "the tree has: $(ogv ls | paste -sd' ')"
! grep -q '^Landed' "$T/said" || [ "$(tree d)" = "second1 second2 second3" ]
