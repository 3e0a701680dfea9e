# Bob's held new file n is set aside as n.yours. He edits Ada's n and lands.
# Right: his acknowledged text is in the tree or a conflict while n.yours is there. CONTROL=1: he leaves n alone.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada bob
cd "$T/ada"; lines a > a; need ogv land -m start; cd "$T/bob"; need ogv sync
cd "$T/ada"; lines ada > n; need ogv land -m ada
cd "$T/bob"; lines bob > n; echo x >> a; need ogv land -m bob; said Held
need ogv sync --merge; said n.yours
[ "$CONTROL" = 1 ] || sed -i s/ada5/typo/ n
show ogv land -m again; need test -e n.yours
expect "$({ tree n; ogv conflicts; } | grep -c bob7)" 1
