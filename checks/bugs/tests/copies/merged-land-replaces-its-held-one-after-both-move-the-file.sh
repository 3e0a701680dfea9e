# Input: Bob merges his held land and moves its file. Ada moves it too. He syncs, and lands.
# Right: that land takes the place of the held one, so keeping all changes nothing.
# With CONTROL=1, Bob does not move the file.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir base; lines l 3 > base/f; need ogv import base; people ada bob
cd "$T/ada"; sed -i s/l1/ADA/ f; need ogv land -m Ada
cd "$T/bob"; sed -i '1i DRAFT\nBOB' f; need ogv land -m First; said '^Held'
need ogv sync --merge; printf '%s\n' BOB ADA l2 l3 > f
[ "$CONTROL" = 1 ] || need ogv mv f bobs
cd "$T/ada"; need ogv mv f adas; need ogv land -m Move
cd "$T/bob"; need ogv sync --merge; need ogv land -m Second; said '^Landed'
cd "$T"; for open in $(conflicts); do show ogv decide "$open" --all; done
expect "$(tree adas)" "BOB ADA l2 l3"
