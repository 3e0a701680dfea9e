# Input: Ada moves `src` to `lib` in ogv. That is exported, and Git merges it and adds a commit. Ada makes a new `src/new`. Git is imported.
# Right: `src/new` stays. Git has moved nothing, and Ada made the move herself. CONTROL=1 calls her new directory `app`.
. "$(dirname "$0")/../helpers/team.sh"
up; need git init -q -b main git; mkdir git/src; lines a > git/src/a; lines b > git/src/b; commit
need ogv git import git; people ada
cd "$T/ada"; need ogv mv src lib; need ogv land -m move
cd "$T"; need ogv git export git; need g merge ogv; echo x > git/x; commit
new=src; [ -z "$CONTROL" ] || new=app
cd "$T/ada"; mkdir -p $new; lines n > $new/new; need ogv land -m new; said Landed
cd "$T"; show ogv git import git || exit 2
expect "$(files)" "$(printf '%s\n' lib/a lib/b $new/new x | sort | paste -sd' ')"
