# Input: Ada moves the directory pkg to lib, and leaves a link at pkg. Bob has no changes, only an ignored pkg/cache.pyc. He runs `sync --merge`.
# Without the fix: it brings nothing of that change, however often it is run, exits with 0, and does not name the file that is in the way.
# Right: `sync --merge` "brings everything", and keeps what is his beside the tree's.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir -p base/pkg; lines a > base/pkg/a.py; echo '*.pyc' > base/.gitignore; need ogv import base; people ada bob
cd "$T/ada"; need ogv mv pkg lib; ln -s lib pkg; need ogv land -m Ada
cd "$T/bob"; [ -n "$CONTROL" ] || echo compiled > pkg/cache.pyc
show ogv sync --merge; need ogv sync --merge
expect "$(stat -c %F pkg)" "symbolic link"
