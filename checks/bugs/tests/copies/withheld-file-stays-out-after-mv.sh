# Input: /app/settings.local is ignored. `ogv mv app shop` parts it from its rule, so it is withheld, and lands skip it. Then a plain `mv shop store`.
# Without the fix: the next land puts store/settings.local into history for good. The same happens to a `.yours` file.
# Right: it stays withheld "until you ignore it again, remove it, or name it in a land".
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

up; mkdir -p base/app; lines a > base/app/main.txt; echo /app/settings.local > base/.gitignore; need ogv import base; people ada
cd "$T/ada"; echo 'password = example' > app/settings.local
need ogv mv app shop; need ogv land -m 'Rename app'; said 'skipped: shop/settings.local'
mv shop store; need ogv land -m 'Rename again'; cat "$T/out"
expect "$(ogv ls | paste -sd' ')" ".gitignore store/main.txt"
