# Input: a Git history is imported. In ogv, Ada moves the directory `old` to `new`. In Git, a commit edits old/a and adds old/c. Import again.
# Happens: the edit follows to new/a, but old/c is made in the old directory, with no conflict and no word of it.
# Right: a file that is added under a directory that was moved meanwhile follows it or is held (conflicts.md). CONTROL=1 adds it from a working copy.
. "$(dirname "$0")/../helpers/team.sh"
up; need git init -q -b main "$T/git"; mkdir "$T/git/old"; lines a > "$T/git/old/a"; lines b > "$T/git/old/b"; commit
need ogv git import "$T/git"; people ada bob
cd "$T/ada"; need ogv mv old new; need ogv land -m move
if [ "$CONTROL" = 1 ]; then cd "$T/bob"; lines c > old/c; show ogv land -m add || exit 2
else cd "$T"; lines c > git/old/c; echo more >> git/old/a; commit; show ogv git import "$T/git" || exit 2; fi
expect "$(files | grep -o old/c)" ""
