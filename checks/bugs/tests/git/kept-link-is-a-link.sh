# Input: Ada edits a file. Git replaces it by a symbolic link, and that is imported and held. Git's side is kept in every conflict.
# Without the fix: each decision says "Landed", and the result is a regular file that holds the link's target. The next export turns Git's link into that file too.
# Right: the file is a link.
. "$(dirname "$0")/../helpers/team.sh"

up; need git init -b main git; lines a 3 > git/notes; lines o 3 > git/other; commit; need ogv git import git; people ada bob
cd "$T/ada"; sed -i 's/a2/ADA/' notes; need ogv land -m Ada
if [ -z "$CONTROL" ]; then cd "$T"; ln -sf other git/notes; commit; need ogv git import git; who=gil
else cd "$T/bob"; ln -sf other notes; need ogv land -m Bob; said Held; cd "$T"; who=bob; fi # The control makes the link in a working copy.
for id in $(conflicts); do show ogv decide "$id" --keep $who; done
cd "$T/ada"; need ogv sync
expect "$(stat -c %F notes)" "symbolic link"
