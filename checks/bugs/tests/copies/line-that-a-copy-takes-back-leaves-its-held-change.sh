# Bob's change to f and g is held for f. He removes the line that he had added to g, and lands.
# Right: keeping his change does not bring that line.
# With CONTROL=1, Bob rewrites the line instead of removing it.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir base; for f in f g h; do lines $f 3 > base/$f; done; need ogv import base; people ada bob
cd "$T/ada"; sed -i s/f2/ADA/ f; need ogv land -m Ada
cd "$T/bob"; sed -i s/f2/BOB/ f; echo DEBUG >> g; need ogv land -m Bob; said '^Held'
if [ "$CONTROL" = 1 ]; then sed -i s/DEBUG/other/ g; else sed -i /DEBUG/d g; fi
show ogv land -m 'Remove the debug line' || exit 2
show ogv status
cd "$T"; need ogv decide "$(first_conflict)" --keep bob
expect "$(tree g)" "$(paste -sd' ' bob/g)"
