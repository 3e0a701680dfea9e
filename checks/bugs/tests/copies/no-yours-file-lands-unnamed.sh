# Bob moves a to c and makes a new a. Ada lands another c. sync --merge puts Bob's at c.yours.
# Right: no land takes a .yours unless it is named. CONTROL=1 makes no new a.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada bob
cd "$T/ada"; lines a > a; need ogv land -m start; cd "$T/bob"; need ogv sync
cd "$T/ada"; lines c > c; need ogv land -m ada
cd "$T/bob"; need ogv mv a c; [ "$CONTROL" = 1 ] || echo shim > a
show ogv sync --merge; show ogv land -m bob
expect "$(ogv ls | grep -c yours)" 0
