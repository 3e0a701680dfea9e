# ogv changes l4. Git changes l6 and reverts that, and both land. Git then deletes l5 to l8, which is held, and all is kept.
# Right: l5 to l8 are gone. CONTROL=1: Git does not change l6 first.
. "$(dirname "$0")/../helpers/team.sh"
up; need git init -b main "$T/git"; lines l 8 > git/f; commit; need ogv git import git
people ada; (cd ada; sed -i s/l4/ada/ f; need ogv land -m Edit) || exit 2
if [ -z "$CONTROL" ]; then sed -i s/l6/new/ git/f; commit; need ogv git import git; lines l 8 > git/f; commit; fi
lines l 4 > git/f; commit; show ogv git import git; show ogv conflicts
need ogv decide "$(first_conflict)" --all
expect "$(tree f | grep -o 'l[5-8]' | paste -sd' ')" ""
