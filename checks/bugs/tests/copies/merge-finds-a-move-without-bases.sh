#!/bin/bash
# Input: Ada edits a. Bob, whose `.ogv/bases` has been deleted as the manual allows, renames a to z with a plain `mv`, changes one of its 20 lines, runs `sync --merge`, and lands.
# Without the fix: a comes back ("you deleted it"), and z lands as a new file, without Ada's edit and with every line under Bob's name.
# Right: there is only z, with both edits.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a 20 > base/a; need ogv import base; people ada bob
cd ada; sed -i 2s/.*/ADA/ a; need ogv land -m Edit; said Landed
cd ../bob; [ -n "$CONTROL" ] || rm -r .ogv/bases
mv a z; sed -i 15s/.*/BOB/ z; show ogv sync --merge; show ogv land -m Rename; said Landed
expect "$(files), $(ogv cat z | grep -c ADA) edit of Ada's, $(ogv blame z | grep -c ' bob ') by bob" "z, 1 edit of Ada's, 1 by bob"
