# Input: Bob moves src to lib with a plain `mv`, and `status` shows the renames. Ada deletes src/old.txt. Bob syncs and lands.
# Without the fix: the sync says "Already up to date", and turns his rename into a new file. The land brings Ada's deleted file back as lib/old.txt, with no conflict, and with Bob as the author of every line.
# Right: the sync leaves the file and says so, as it does after `ogv mv`, or the land is held.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir -p base/src; lines a > base/src/a.txt; lines old 3 > base/src/old.txt; need ogv import base; people ada bob
cd "$T/bob"; if [ -z "$CONTROL" ]; then mv src lib; else need ogv mv src lib; fi
need ogv status; said 'src/old.txt -> lib/old.txt'
cd "$T/ada"; rm src/old.txt; need ogv land -m 'Drop it'
cd "$T/bob"; show ogv sync; show ogv land -m Move; show ogv blame lib/old.txt
expect "$(files | grep -c old.txt) back" "0 back"
