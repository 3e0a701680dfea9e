# Input: Git moves src to lib, and that is imported. Bob, who has not synced, adds src/new.txt and lands.
# Happens: "Landed". The file stays alone in src, in no conflict.
# Right: it follows the directory, or is held.
. "$(dirname "$0")/../helpers/team.sh"

up; need git init -b main git; mkdir git/src; lines a > git/src/a.txt; lines b > git/src/b.txt; commit; need ogv git import git; people ada bob
if [ -z "$CONTROL" ]; then need g mv src lib; commit; need ogv git import git
else cd "$T/ada"; need ogv mv src lib; need ogv land -m Ada; fi
cd "$T/bob"; lines n > src/new.txt; show ogv land -m New
expect "$(files | grep -c src/new.txt) left in src" "0 left in src"
