# Input: `land --dry-run` of a new file whose path Ada has taken, of a move to that path, and of a new file in a directory that she has moved.
# Wrong: each says "Would land", and the land just afterwards is held.
# Right: the dry run says what the land then does.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir -p base/dir; lines a > base/a.txt; lines b > base/dir/b.txt; need ogv import base; people ada bob cy di
cd "$T/ada"; lines ada > notes.md; need ogv land -m Notes; need ogv mv dir moved; need ogv land -m Move
lines bob > "$T/bob/notes.md"; mv "$T/cy/a.txt" "$T/cy/notes.md"; lines di > "$T/di/dir/new.txt"
held() { need ogv --json land "$@"; grep -o '"held":[a-z]*' "$T/out"; }
foreseen= real=
for w in bob cy di; do cd "$T/$w"; foreseen+=" $(held --dry-run)"; real+=" $(held -m Change)"; done
expect "$foreseen" "$real"
