#!/bin/bash
# Input: CHANGELOG is a list in `.ogvrules`. Ada appends one line. Git then appends a line three times, and each commit is imported once no conflict is open.
#        With BY_HAND=1 there is no rule, and each conflict is decided with `--all`.
# Without the fix: each import repeats all of Git's earlier lines, although none is held any more: the file ends `g1 g2 g3 g1 g2 g1` in some order.
# Right: each line is there once.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir git; need g init -b main; lines l 3 > git/CHANGELOG
[ -n "${BY_HAND:-}" ] || echo 'CHANGELOG=all' > git/.ogvrules
commit; need ogv git import git; people ada
if [ -z "$CONTROL" ]; then cd ada; echo ada1 >> CHANGELOG; need ogv land -m Entry; said Landed; cd ..; fi
for n in 1 2 3; do
  echo g$n >> git/CHANGELOG; commit "Entry $n"; need ogv git import git
  [ -z "${BY_HAND:-}" ] || for id in $(conflicts); do need ogv decide $id --all; done
  for _ in $(seq 200); do [ -z "$(conflicts)" ] && break; sleep 0.1; done
  [ -z "$(conflicts)" ] || { ogv conflicts; echo "could not set the scene: a conflict stays open"; exit 2; }
  tree CHANGELOG
done
expect "$(ogv cat CHANGELOG | grep ^g | sort | paste -sd' ')" "g1 g2 g3"
