# Input: a clone has --only src. Bob writes docs/notes.md, which the tree had before he cloned, and his land is held. As the hint says, he runs `sync --merge`.
# Without the fix: "Already up to date". The tree's file never arrives, so there is nothing to merge with, and each further land is held again.
# Right: the clone follows that path now, so the sync brings the tree's file, and keeps his beside it.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir -p base/src; lines a > base/src/a.txt; need ogv import base; people ada
notes() { mkdir "$T/ada/docs"; lines ada 2 > "$T/ada/docs/notes.md"; cd "$T/ada"; need ogv land -m Ada; cd "$T"; }
[ -n "$CONTROL" ] || notes
need ogv clone "$OGV_URL" bob --only src
[ -z "$CONTROL" ] || notes # In the control Ada's file is newer than the clone.
cd bob; mkdir docs; lines bob 2 > docs/notes.md; show ogv land -m Bob; said Held; show ogv sync --merge
expect "$(cat docs/* | sort | paste -sd' ')" "ada1 ada2 bob1 bob2"
