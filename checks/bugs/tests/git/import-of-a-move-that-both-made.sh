# Ada moves a to b and makes a new a. Git cherry-picks that export onto a main that has moved on.
# Right: the import adds nothing, and later edits go to their files. CONTROL=1 merges the export.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada; need git init -b main "$T/git"
lines a > "$T/git/a"; commit; need ogv git import git
cd "$T/ada"; need ogv sync; need ogv mv a b; lines n > a; need ogv land -m split; cd "$T"; need ogv git export git
echo z > git/z; commit
if [ "$CONTROL" = 1 ]; then need g merge ogv -m merge; else need g cherry-pick ogv; fi
show ogv git import git; echo "a: $(tree a); b: $(tree b)"
sed -i s/n5/GIT/ git/a; commit; show ogv git import git
expect "$(tree a); $(tree b)" "$(paste -sd' ' git/a); $(paste -sd' ' git/b)"
