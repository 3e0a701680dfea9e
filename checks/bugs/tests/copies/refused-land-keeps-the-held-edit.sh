# Input: Bob's key may write only src. His edit, which deletes the line a1 and rewrites a5, is held. He rewords his line and lands again,
# but a stray file outside src makes the nodes refuse that. He removes the stray file, runs `sync --merge`, and keeps his side.
# Without the fix: the refused land has already withdrawn the held edit, so its conflict is closed, although "a refusal saves nothing". The
# copy still counts that edit as landed, so his deletion of a1 is silently gone: the sync brings a1 back.
# Right: a1 stays deleted.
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

up; mkdir -p base/src; lines a > base/src/a.txt; need ogv import base; people ada
need ogv key new bob.key --name bob --write src; need ogv clone "$OGV_URL" bob --key bob.key
cd "$T/ada"; sed -i s/a5/ADA/ src/a.txt; need ogv land -m Ada
cd "$T/bob"; sed -i '/a1/d; s/a5/BOB/' src/a.txt; need ogv land -m Bob; said '^Held'
sed -i s/BOB/BOB2/ src/a.txt; echo x > stray; ogv land -m Again && { echo 'could not set the scene'; exit 2; }
echo "open conflicts after the refusal: [$(first_conflict)]"
rm stray; need ogv sync --merge; sed -i '/^<<<<<<</d; /^|||||||/,/^>>>>>>>/d' src/a.txt; need ogv land -m Merged
expect "$(tree src/a.txt)" "a2 a3 a4 BOB2 a6 a7 a8 a9"
