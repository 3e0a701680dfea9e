#!/bin/bash
# Input: a file is made in ogv, edited and exported. Git and Ada then change its second line, and Ada makes 20 more edits at its end. Git's commit is imported, and kept.
# Without the fix: Git's edit of one line is held as a whole new file at the same path. Keeping it removes Ada's 20 later lines, and gives all the others to Git's author.
# Right: the conflict is about that line, and keeping Git's side changes only that.
. "$(dirname "$0")/../helpers/team.sh"

edits=20; [ -z "$CONTROL" ] || edits=5
up; mkdir git; need g init -b main; lines l > git/other; commit; need ogv git import git; people ada
cd ada; lines n > n; need ogv land -m New; sed -i 's/^n2$/N2/' n; need ogv land -m Edit; need ogv git export ../git; need g merge ogv
sed -i 's/^N2$/ada2/' n; need ogv land -m Again
for n in $(seq $edits); do echo "more $n" >> n; need ogv land -m "More $n"; said Landed; done; cd ..
sed -i 's/^N2$/git2/' git/n; commit; need ogv git import git; said 'Changed both'
ogv conflicts 2>/dev/null | head -1; need ogv decide $(conflicts) --keep gil; said Landed
expect "$(ogv cat n | grep -c ^more) later lines, $(ogv blame n | grep -c gil) by gil" "$edits later lines, 1 by gil"
