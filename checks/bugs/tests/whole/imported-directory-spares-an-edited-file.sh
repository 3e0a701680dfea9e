# Input: Ada edits the file util. Four seconds later Git replaces that file by a directory util/, and that is imported.
# Without the fix: the delete is held, but util/main.sh lands and pushes her file out of the tree. Her sync removes it, and her `status` names no conflict.
# Right: an import "displaces nothing": her file stays, and Git's new file is held.
. "$(dirname "$0")/../helpers/team.sh"

up; need git init -b main git; lines a 3 > git/util; lines o 3 > git/other; commit; need ogv git import git; people ada
cd "$T/ada"; sed -i 's/a2/ADA/' util; need ogv land -m Ada; cd "$T"; sleep 4
rm git/util; [ -z "$CONTROL" ] || { commit; need ogv git import git; } # The control imports the delete by itself.
mkdir git/util; lines g 2 > git/util/main.sh; commit; show ogv git import git
cd "$T/ada"; show ogv sync; show ogv status
expect "$(files): $(tree util)" "other util: a1 ADA a3"
