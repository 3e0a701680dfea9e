# Input: Ada moves `src` to `lib`, and lands with `--each-file`. Bob, who has not synced, lands `src/new`.
# Right: it is held or follows (conflicts.md). CONTROL=1 has Ada land her move whole.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada; cd "$T/ada"; mkdir src; lines a > src/a; lines b > src/b; need ogv land -m start; cd "$T"; people bob; cd ada
how=--each-file; [ -z "$CONTROL" ] || how=
need ogv mv src lib; need ogv land -m move $how
cd "$T/bob"; lines n > src/new; show ogv land -m add
expect "$(files | grep -o src/new)" ""
