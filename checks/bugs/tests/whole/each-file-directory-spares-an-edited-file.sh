# Input: Ada edits the file util. Four seconds later Bob, who has not synced, replaces that file by a directory util/, and lands with --each-file.
# Without the fix: his delete is held, but util/main.sh lands and pushes her file out of the tree. Her sync removes it, and her `status` names no conflict.
# Right: a stale change "pushes nothing out": her file stays, and his new file is held.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a 3 > base/util; lines o 3 > base/other; need ogv import base; people ada bob
cd "$T/ada"; sed -i 's/a2/ADA/' util; need ogv land -m Ada; sleep 4
cd "$T/bob"; rm util; mkdir util; lines b 2 > util/main.sh
if [ -z "$CONTROL" ]; then show ogv land -m Bob --each-file; else show ogv land -m Bob; fi
cd "$T/ada"; show ogv sync; show ogv status
expect "$(files): $(tree util)" "other util: a1 ADA a3"
