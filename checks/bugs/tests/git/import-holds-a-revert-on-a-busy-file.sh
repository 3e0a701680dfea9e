#!/bin/bash
# Input: Ada adds a line, and Git merges the export. Ada changes the line next to it, and the file then gets 20 edits elsewhere. Git takes the added line out again.
# Without the fix: the import says "Imported 1 commit", lists no clash and opens no conflict, but the line stays. The next export descends from that commit, so merging it puts the line back in Git.
# Right: the line is gone, or its removal is held in a conflict that the import lists.
. "$(dirname "$0")/../helpers/team.sh"

edits=20; [ -z "$CONTROL" ] || edits=5
up; mkdir git; need g init -b main; lines l > git/conf; commit; need ogv git import git; people ada
cd ada; sed -i '2a debug=true' conf; need ogv land -m 'Turn on debug'; need ogv git export ../git; need g merge ogv
sed -i 's/^l3$/l3-changed/' conf; need ogv land -m 'The next line'; said Landed
for n in $(seq $edits); do echo "more $n" >> conf; need ogv land -m "More $n"; said Landed; done; cd ..
sed -i /debug/d git/conf; commit 'Turn off debug'
show ogv git import git; said 'Imported'
in_tree=$(ogv cat conf | grep -c debug); open=$(conflicts | wc -l); echo "lines with debug in the tree: $in_tree, conflicts: $open"
if [ "$open" = 0 ]; then need ogv git export git; need g merge ogv; echo "lines with debug in Git, after it merges the next export: $(grep -c debug git/conf)"; fi
expect "$([ "$in_tree" = 0 ] || [ "$open" != 0 ] && echo 'applied or held' || echo dropped)" 'applied or held'
