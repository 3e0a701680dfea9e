# Input: Bob has unlanded work: he has put one line back to what it was at the tag v1, rewritten another, and deleted a file that is newer than v1. He runs `sync --at v1`, and then `sync`.
# Without the fix: both say "Merged your changes", and only the rewritten line is left. The other edit and the delete are gone, with no word.
# Right: his files are as before he left, or the first sync leaves those files and says so.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a > base/a.txt; need ogv import base; need ogv tag v1; people ada bob
cd "$T/ada"; sed -i 's/a2/DEBUG/' a.txt; echo hook > debug.txt; need ogv land -m Ada; need ogv tag v2
cd "$T/bob"; need ogv sync; sed -i 's/DEBUG/a2/; s/a8/BOB/' a.txt; rm debug.txt
state() { echo "$(ls | paste -sd' '): $(paste -sd' ' a.txt)"; }; before=$(state)
if [ -z "$CONTROL" ]; then show ogv sync --at v1; else show ogv sync --at v2; fi
show ogv sync
expect "$(state)" "$before"
