# Input: Bob deletes src/old.py, and writes a new src/new.py, which shares only the licence header. He runs `sync --merge`, which brings nothing. To get old.py back, he runs `sync --discard src`.
# Without the fix: new.py, which was never landed or moved, is deleted for good. Without that `sync --merge`, the same discard keeps it.
# Right: a discard throws away only changes to tracked files.
. "$(dirname "$0")/../helpers/team.sh"

header() { lines '# Copyright Example Ltd. This is the licence that every file starts with, line ' 10; }
up; mkdir -p base/src; { header; lines 'old = ' 5; } > base/src/old.py; lines a > base/src/a.py; need ogv import base; people bob
cd bob; rm src/old.py; { header; lines 'fresh_work = ' 30; } > src/new.py
if [ -z "$CONTROL" ]; then show ogv sync --merge; else show ogv sync; fi
show ogv sync --discard src
expect "$(ls src | paste -sd' ')" "a.py new.py old.py"
