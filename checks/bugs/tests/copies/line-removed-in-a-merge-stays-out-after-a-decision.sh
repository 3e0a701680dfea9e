# Bob's two lines are held. He merges, and removes one of them. Somebody keeps all, and he syncs with `--merge` again.
# Right: his removal stands in his file, or he is shown a clash. With CONTROL=1 he syncs after the decision, and then removes it.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir base; lines f 4 > base/f; need ogv import base; people ada bob
cd "$T/ada"; sed -i s/f2/ADA/ f; need ogv land -m Ada
cd "$T/bob"; sed -i 's/f2/BOB\nDEBUG/' f; need ogv land -m Bob; said '^Held'
decide() { (cd "$T"; need ogv decide "$(first_conflict)" --all) || exit 2; }
[ "$CONTROL" != 1 ] || decide
show ogv sync --merge; printf '%s\n' f1 ADA BOB f3 f4 > f
[ "$CONTROL" = 1 ] || decide
show ogv sync --merge
grep -q '^<<<<<<<' f && exit 0
expect "$(paste -sd' ' f)" "f1 ADA BOB f3 f4"
