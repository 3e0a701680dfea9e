#!/bin/bash
# Input: Bob's change to two files is held. He adds to it, and that land is killed once it is signed. Ada decides the held change with --all. It needs strace.
# Right: the kept land, which says the same lines again, is not sent. After a merge, each line is in the tree once.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a 3 > base/a.txt; lines b 3 > base/b.txt; need ogv import base; people ada bob; need command -v strace
cd "$T/ada"; sed -i s/a2/ADA/ a.txt; need ogv land -m Ada
cd "$T/bob"; sed -i s/a2/BOB/ a.txt; echo FIRST >> b.txt; need ogv land -m Bob; said Held
echo SECOND >> b.txt
for n in 1 2 3 4 5 6; do
  (strace -f -o /dev/null -e trace=fsync -e inject=fsync:signal=KILL:when=$n "$OGV" land -m More; true) >/dev/null 2>&1
  [ -e .ogv/landing ] && break
done
need test -e .ogv/landing; need test "$(conflicts | wc -l)" = 1
cd "$T/ada"; need ogv decide "$(conflicts)" --all
cd "$T/bob"; need ogv sync --merge; sed -i '/^[<|=>]/d; /a2/d' a.txt b.txt
expect "conflicts [$(conflicts)]; $(tree b.txt); $(grep -c SECOND b.txt)" "conflicts []; b1 b2 b3 FIRST; 1"
