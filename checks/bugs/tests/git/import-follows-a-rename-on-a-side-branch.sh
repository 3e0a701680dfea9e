#!/bin/bash
# Input: Ada edits staging.conf in ogv. On a Git branch, one commit renames it to prod.conf, and the next adds a new staging.conf from the same template. The branch is merged after main has moved on.
# Without the fix: Ada's edit is in the new staging.conf, and the file that she edited, now prod.conf, lacks it. No clash is listed.
# Right: her edit follows the rename, as it does if the same commits are on main (the control), or a conflict opens.
. "$(dirname "$0")/../helpers/team.sh"

conf() { echo "host = $1"; lines option; echo "limit = 3"; }
up; mkdir git; need g init -b main; conf alpha > git/staging.conf; lines o > git/other; commit; need ogv git import git; people ada
cd ada; sed -i 's/limit = 3/limit = 9/' staging.conf; need ogv land -m 'Alpha can take more'; said Landed; cd ..
need g switch -c topic; need g mv staging.conf prod.conf; commit 'Alpha is production now'; conf beta > git/staging.conf; commit 'A new staging host'
need g switch main; [ -n "$CONTROL" ] || { echo more >> git/other; commit; }
need g merge topic; show ogv git import git; said Imported
[ -z "$(conflicts)" ] || expect held held
expect "$(for f in prod staging; do ogv cat $f.conf | grep -v option; done | paste -sd,)" "host = alpha,limit = 9,host = beta,limit = 3"
