# Ada moves src to lib. Bob, who has not synced, moves docs to manual and lands. Then he adds docs/README, which points there, and src/x. What is held is kept.
# Wrong: the README is in manual. Right: it is in docs. CONTROL=1: he adds only the README.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir -p base/src base/docs; lines a > base/src/a; lines d > base/docs/d; need ogv import base; people ada bob
cd ada; need ogv mv src lib; need ogv land -m Lib
cd ../bob; need ogv mv docs manual; need ogv land -m Manual; said Landed
mkdir -p docs; echo "See ../manual" > docs/README; [ -n "$CONTROL" ] || lines x > src/x; show ogv land -m New
cd ..; for id in $(conflicts); do need ogv decide "$id" --all; done
expect "$(ogv ls | grep README)" docs/README
