# Input: Ada's change is exported and merged in Git. Git reverts it, which is imported, and later applies it again with `git cherry-pick`, which is imported too.
# Without the fix: the import says "Imported 1 commit" and changes nothing. The next export descends from that commit, so merging it takes the change out of Git as well.
# Right: the line is back in ogv, and stays in Git.
. "$(dirname "$0")/../helpers/team.sh"

up; need git init -b main git; lines a 3 > git/a.txt; commit; need ogv git import git; people ada
cd "$T/ada"; sed -i 's/a2/ADA/' a.txt; need ogv land -m Ada; cd "$T"
need ogv git export git; need g merge ogv; export=$(g rev-parse ogv)
need g revert "$export"; need ogv git import git
if [ -z "$CONTROL" ]; then need g cherry-pick "$export"; else need g revert HEAD; fi
show ogv git import git; need ogv git export git; show g merge ogv
expect "ogv [$(tree a.txt)]; Git [$(paste -sd' ' git/a.txt)]" "ogv [a1 ADA a3]; Git [a1 ADA a3]"
