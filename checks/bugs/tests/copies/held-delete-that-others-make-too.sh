# Bob's held change deletes b, and sync --merge brings it back. Then Ada deletes b too.
# Right: Bob can land, at worst after doing what the hint says. CONTROL=1: Ada leaves b, and Bob deletes it again.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada bob
cd "$T/ada"; lines a > a; lines b > b; need ogv land -m start; cd "$T/bob"; need ogv sync
cd "$T/ada"; sed -i s/a5/ADA/ a; sed -i s/b5/ADA/ b; need ogv land -m ada
cd "$T/bob"; sed -i s/a5/BOB/ a; rm b; need ogv land -m bob; said Held
need ogv sync --merge; lines a | sed s/a5/BOTH/ > a
[ "$CONTROL" = 1 ] || { cd "$T/ada"; rm b; need ogv land -m gone; }
cd "$T/bob"; need ogv sync; rm -f b
show ogv land -m again || { show ogv sync --discard b; show ogv land -m again; }
expect "$(tree a)" "a1 a2 a3 a4 BOTH a6 a7 a8 a9"
