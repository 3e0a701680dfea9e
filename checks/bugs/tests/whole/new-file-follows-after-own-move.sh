# Input: Ada moves src to lib. Bob, who has not synced, moves docs to manual and lands. Then he adds src/new.txt and lands.
# Wrong: "Landed". The file stays alone in src, in no conflict.
# Right: it follows the directory, or is held.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir -p base/src base/docs; lines a > base/src/a.txt; lines b > base/src/b.txt; lines d > base/docs/d.txt; need ogv import base; people ada bob
cd "$T/ada"; need ogv mv src lib; need ogv land -m Ada
cd "$T/bob"; [ -n "$CONTROL" ] || { need ogv mv docs manual; need ogv land -m Manual; }
lines n > src/new.txt; show ogv land -m New
expect "$(files | grep -c src/new.txt) left in src" "0 left in src"
