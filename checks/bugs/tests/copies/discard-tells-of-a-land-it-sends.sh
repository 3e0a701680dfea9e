# Input: Bob's `land` is stopped after it has signed and before it has sent. He runs `ogv sync --discard a.txt` to be rid of the edit. It needs strace.
# Without the fix: that command sends the land, and says nothing of it: it prints "Already up to date", and in JSON `"resent": null`.
# The edit is now in everyone's tree, and still in his file.
# Right: the command reports the land that it has sent, as a plain `sync` does, or does not send it.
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

up; mkdir base; lines a > base/a.txt; need ogv import base; people bob
cd "$T/bob"; sed -i s/a2/OOPS/ a.txt; need command -v strace
for n in 1 2 3 4 5 6; do
  (strace -f -o /dev/null -e trace=fsync -e inject=fsync:signal=KILL:when=$n "$OGV" land -m Oops; true) >/dev/null 2>&1
  [ -e .ogv/landing ] && break
done
need test -e .ogv/landing; need test "$(tree a.txt | grep -c OOPS)" = 0
need ogv sync --discard a.txt
echo "tree: $(tree a.txt); it printed: $(cat "$T/out")"
! tree a.txt | grep -q OOPS || grep -q '^Landed' "$T/out"
