# Input: Ada moves `src` to `lib`, and then moves `lib/assets` back to `src/assets`. Bob, who has not synced, lands `src/new` beside `src/a` and `src/b`.
# Right: it is held or follows, since all its neighbours are in `lib`. CONTROL=1 leaves the assets in `lib`.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada; cd "$T/ada"; mkdir -p src/assets; for f in a b assets/1 assets/2 assets/3; do lines "$f" > "src/$f"; done; need ogv land -m start; cd "$T"; people bob; cd ada
need ogv mv src lib; need ogv land -m move
[ -n "$CONTROL" ] || { mkdir -p src; need ogv mv lib/assets src/assets; need ogv land -m back; }
cd "$T/bob"; lines n > src/new; show ogv land -m add
expect "$(files | grep -o src/new)" ""
