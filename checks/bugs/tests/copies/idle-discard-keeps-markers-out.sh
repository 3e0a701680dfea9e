# Input: `ogv sync --discard .` in a clean, current copy. Later, `ogv sync --merge` writes markers into a file, and Bob lands at once.
# Without the fix: the land is accepted, and the markers are saved for good.
# Right: `land` refuses that file until they are gone.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a > base/a.txt; need ogv import base; people ada bob
cd "$T/bob"; need ogv sync --discard .
cd "$T/ada"; sed -i s/a2/ADA/ a.txt; need ogv land -m Ada
cd "$T/bob"; sed -i s/a2/BOB/ a.txt; need ogv sync --merge; said 'conflict markers'
ogv land -m Bob; expect "exit status $?" "exit status 1"
