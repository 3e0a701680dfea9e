#!/bin/bash
# Input: `.gitignore` hides local.yml and 1,100 files under build/, and `status` has seen them hidden. `.ogv/bases` is deleted, as the manual allows. Then `.gitignore` is deleted, and that is landed.
# Without the fix: they all land.
# Right: they are withheld.
. "$(dirname "$0")/../helpers/team.sh"

mkdir base; printf 'local.yml\nbuild/\n' > base/.gitignore; lines a > base/a
up; need ogv import base; people bob; [ -n "$CONTROL" ] || rm -r bob/.ogv/bases
cd bob; echo 'password: hunter2' > local.yml; mkdir build; for n in $(seq 1100); do echo $n > build/$n.o; done; need ogv sync; need ogv status; said 'No changes'
rm .gitignore; show ogv land -m 'No rules'; said Landed
expect "$(files | wc -w) files in the tree" "1 files in the tree"
