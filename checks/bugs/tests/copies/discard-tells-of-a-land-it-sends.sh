# Input: Bob's `land` is stopped after it has signed and before it has sent. He runs `ogv sync --discard a.txt` to be rid of the edit. It needs strace.
# Without the fix: that command sends the land, and says nothing of it: it prints "Already up to date", and in JSON `"resent": null`.
# The edit is now in everyone's tree, and still in his file.
# Right: the command reports the land that it has sent, as a plain `sync` does, or does not send it.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a > base/a.txt; need ogv import base; people bob
cd "$T/bob"; sed -i s/a2/OOPS/ a.txt; need command -v strace
for n in 1 2 3 4 5 6; do
  (strace -f -o /dev/null -e trace=fsync -e inject=fsync:signal=KILL:when=$n "$OGV" land -m Oops; true) >/dev/null 2>&1
  [ -e .ogv/landing ] && break
done
need test -e .ogv/landing; need test "$(tree a.txt | grep -c OOPS)" = 0
need ogv sync --discard a.txt
echo "tree: $(tree a.txt); it printed: $(cat "$T/out")"
! tree a.txt | grep -q OOPS || grep -q '^Landed' "$T/out"
