# Input: Bob lands a new file, edits it further, and runs `ogv sync --at` a tag from before that land. The land had changed another file too.
# Without the fix: "error: there is no operation …", with the id of his own land.
# Right: the sync leaves the edited file and says so, as for any file that is gone at that cut.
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

up; mkdir base; lines a > base/a.txt; need ogv import base; need ogv tag start; people bob
cd "$T/bob"; echo one > new.txt; echo more >> a.txt; need ogv land -m Bob; echo two >> new.txt
ogv sync --at start; expect "exit status $?" "exit status 0"
