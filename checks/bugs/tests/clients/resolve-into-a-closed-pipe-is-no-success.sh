# Input: one file has three conflicts, which a tool can merge. A script runs `ogv resolve '*=run:...' --once | head -1`, with pipefail.
# Wrong: exit status 0 and no message, although the bot stopped part-way and left a conflict that its rule decides.
# Right: status 0 means "done" (commands.md): it finishes, or its status says that it did not. CONTROL=1 pipes into `cat`.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada bob
cd "$T/ada"; lines l 30 > f; need ogv land -m start; cd "$T/bob"; need ogv sync
for line in 5 15 25; do
    cd "$T/ada"; sed -i "s/^l$line$/ADA$line/" f; need ogv land -m ada
    cd "$T/bob"; sed -i "s/^l$line$/BOB$line/" f; need ogv land -m bob; said Held
done
cd "$T"; need test "$(conflicts | wc -l)" = 3
set -o pipefail
ogv resolve '*=run:sleep 0.3; cp "$THEIRS" "$MERGED"' --once | if [ "$CONTROL" = 1 ]; then cat; else head -1; fi || exit 0
expect "status 0, $(conflicts | wc -l) open" "status 0, 0 open"
