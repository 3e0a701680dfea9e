# Input: Ada moves src to lib and edits a file. Bob's sync leaves all of that, as he has edited the same line, so he still has src. He adds src/new.txt and lands it.
# Wrong: "Landed". The file stays alone in src, in no conflict.
# Right: it follows the directory, or is held.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir -p base/src base/docs; lines a > base/src/a.txt; lines b > base/src/b.txt; lines d > base/docs/d.txt; need ogv import base; people ada bob
cd "$T/ada"; need ogv mv src lib; sed -i 's/a2/ADA/' lib/a.txt; need ogv land -m Ada
cd "$T/bob"; sed -i 's/a2/BOB/' src/a.txt; [ -n "$CONTROL" ] || { need ogv sync; said 'left as it is'; }
lines n > src/new.txt; show ogv land -m New src/new.txt
expect "$(files | grep -c src/new.txt) left in src" "0 left in src"
