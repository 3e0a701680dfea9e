# Input: a sync that brings Ada's change to a.txt is killed just before it replaces that file. Bob edits a.txt elsewhere, tests, and runs
# `land --if-unchanged`. (A sync that cannot write one file, and says "left as it is", has the same effect.) It needs strace.
# Without the fix: "Landed", though his copy never had Ada's line. The tree is not what he tested.
# Right: exit status 1, or a tree that equals his files.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a > base/a.txt; need ogv import base; people ada bob
cd "$T/ada"; sed -i s/a2/ADA/ a.txt; need ogv land -m Ada
cd "$T/bob"; need command -v strace
(strace -f -o /dev/null -e trace=renameat2 -e inject=renameat2:signal=KILL:when=1 "$OGV" sync; true) >/dev/null 2>&1
need grep a2 a.txt; need test -d .ogv/staged
sed -i s/a8/BOB/ a.txt; need ogv status
ogv land -m Bob --if-unchanged || { echo 'refused, which is right'; exit 0; }
expect "$(tree a.txt)" "$(paste -sd' ' a.txt)"
