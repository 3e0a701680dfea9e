# Input: a mirror is stopped with SIGTERM while it flushes the move of its branch. It is started again. It needs strace.
# Without the fix: refs/heads/ogv.lock stays, and every later export fails with "locked, or has moved meanwhile; export again", until someone removes that file.
# Right: it "goes on where it stopped if you start it again". Git removes its own locks on SIGTERM.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a > base/a.txt; need ogv import base; need ogv git export git; people ada
cd "$T/ada"; echo ADA >> a.txt; need ogv land -m Ada; cd "$T"; need command -v strace
if [ -z "$CONTROL" ]; then
  timeout 30 strace -f -o trace -P "$T/git/refs/heads/ogv.lock" -e trace=fsync,fdatasync -e inject=fsync,fdatasync:signal=TERM "$OGV" git export git --follow
  need grep SIGTERM trace
else timeout 3 "$OGV" git export git --follow; fi
cd "$T/ada"; echo MORE >> a.txt; need ogv land -m More; cd "$T"
show timeout 5 "$OGV" git export git --follow
expect "$(g show ogv:a.txt | tail -1)" MORE
