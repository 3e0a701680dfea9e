# Input: Ada moves src to lib. Bob, who has not synced, adds src/new.txt and lands with --each-file.
# Wrong: "Landed". The file stays alone in src, in no conflict.
# Right: it follows the directory, or is held.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir -p base/src base/docs; lines a > base/src/a.txt; lines b > base/src/b.txt; lines d > base/docs/d.txt; need ogv import base; people ada bob
cd "$T/ada"; need ogv mv src lib; need ogv land -m Ada
cd "$T/bob"; lines n > src/new.txt
if [ -z "$CONTROL" ]; then show ogv land -m New --each-file; else show ogv land -m New; fi
expect "$(files | grep -c src/new.txt) left in src" "0 left in src"
