# Bob's line is held. He runs `sync --merge`, takes Ada's side of the markers, and lands something else.
# Right: his held edit is withdrawn, so keeping all cannot bring that line. With CONTROL=1 he takes Ada's text with no sync.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir base; for f in f g; do lines $f 3 > base/$f; done; need ogv import base; people ada bob
cd "$T/ada"; sed -i s/f2/ADA/ f; need ogv land -m Ada
cd "$T/bob"; sed -i s/f2/BOB/ f; need ogv land -m Bob; said '^Held'
[ "$CONTROL" = 1 ] || show ogv sync --merge
printf '%s\n' f1 ADA f3 > f; echo more >> g; need ogv land -m 'Take theirs'; said '^Landed'
cd "$T"; for id in $(conflicts); do show ogv decide "$id" --all; done
expect "$(tree f)" "f1 ADA f3"
