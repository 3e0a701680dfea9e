#!/bin/bash
# Input: `.gitignore` hides Bob's local.yml, and `status` has seen it hidden. Ada lands the deletion of `.gitignore`. Bob deletes it too, syncs, and lands another edit.
# Without the fix: local.yml lands.
# Right: it is withheld, as it is when only one of the two deletes the rule.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; echo local.yml > base/.gitignore; lines a > base/a; need ogv import base; people ada bob
cd bob; echo 'password: hunter2' > local.yml; need ogv status
cd ../ada; rm .gitignore; need ogv land -m 'No rules'; said Landed
cd ../bob; [ -n "$CONTROL" ] || rm .gitignore
need ogv sync; echo more >> a; show ogv land -m More; said Landed
expect "$(files)" "a"
