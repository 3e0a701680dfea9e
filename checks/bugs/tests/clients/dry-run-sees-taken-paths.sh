# Input: `land --dry-run` of a new file whose path Ada has taken, of a move to that path, and of a new file in a directory that she has moved.
# Wrong: each says "Would land", and the land just afterwards is held.
# Right: the dry run says what the land then does.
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

up; mkdir -p base/dir; lines a > base/a.txt; lines b > base/dir/b.txt; need ogv import base; people ada bob cy di
cd "$T/ada"; lines ada > notes.md; need ogv land -m Notes; need ogv mv dir moved; need ogv land -m Move
lines bob > "$T/bob/notes.md"; mv "$T/cy/a.txt" "$T/cy/notes.md"; lines di > "$T/di/dir/new.txt"
held() { need ogv --json land "$@"; grep -o '"held":[a-z]*' "$T/out"; }
foreseen= real=
for w in bob cy di; do cd "$T/$w"; foreseen+=" $(held --dry-run)"; real+=" $(held -m Change)"; done
expect "$foreseen" "$real"
