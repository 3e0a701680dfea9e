# Input: the local disk has room for a land's signed bytes, but none for the index that is written after the land is saved. It needs strace.
# Without the fix: the land exits with 1 and a final error that names only the disk. The change is in everyone's tree.
# Right: it says that the change has landed, or exits with 75.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a 3 > base/a.txt; need ogv import base; people bob; need command -v strace
cd bob; echo BOB >> a.txt; fault="-e inject=pwrite64:error=ENOSPC"; [ -z "$CONTROL" ] || fault=
show strace -f -o "$T/trace" -P "$T/bob/.ogv/index" -e trace=pwrite64 $fault "$OGV" land -m Bob; status=$?
[ "$(tree a.txt)" = "a1 a2 a3 BOB" ] || { echo "could not set the scene: it did not land"; exit 2; }
[ $status != 1 ] || grep -qi 'landed' "$T/out"
