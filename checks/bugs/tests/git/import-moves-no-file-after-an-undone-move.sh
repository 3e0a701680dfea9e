# Input: Ada adds `src/mine`, and moves `src` to `lib`. That is exported, and Git merges it and adds a commit. The move is undone in ogv. Git is imported.
# Right: "work that was undone in ogv meanwhile stays undone" (git.md), so all is in `src`. CONTROL=1 has Git not merge the export.
. "$(dirname "$0")/../helpers/team.sh"
up; need git init -q -b main git; mkdir git/src; lines a > git/src/a; lines b > git/src/b; commit
need ogv git import git; people ada
cd "$T/ada"; lines m > src/mine; need ogv land -m add; need ogv mv src lib; need ogv land -m move
move=$(awk '/^Landed/ { print $2 }' "$T/out")
cd "$T"; need ogv git export git; [ -n "$CONTROL" ] || need g merge ogv; echo x > git/x; commit
need ogv undo "$move"; show ogv git import git || exit 2
expect "$(files)" "src/a src/b src/mine x"
