# Input: a sync that brings Ada's change to a.txt is killed just before it replaces that file. Bob edits a.txt elsewhere, tests, and runs
# `land --if-unchanged`. (A sync that cannot write one file, and says "left as it is", has the same effect.) It needs strace.
# Without the fix: "Landed", though his copy never had Ada's line. The tree is not what he tested.
# Right: exit status 1, or a tree that equals his files.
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
cd "$T/bob"; need command -v strace
(strace -f -o /dev/null -e trace=renameat2 -e inject=renameat2:signal=KILL:when=1 "$OGV" sync; true) >/dev/null 2>&1
need grep a2 a.txt; need test -d .ogv/staged
sed -i s/a8/BOB/ a.txt; need ogv status
ogv land -m Bob --if-unchanged || { echo 'refused, which is right'; exit 0; }
expect "$(tree a.txt)" "$(paste -sd' ' a.txt)"
