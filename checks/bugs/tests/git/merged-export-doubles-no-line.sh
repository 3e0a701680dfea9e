# Both sides add a line at one place, and both keep both: ogv with --all, Git as it merges the export. Right: each line once. CONTROL=1: Git puts them in ogv's order.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; lines l > git/f; commit; need ogv git import git; people ada
cd ada; sed -i 's/l5/l5\nada/' f; need ogv land -m Edit; cd ..; need ogv git export git
sed -i 's/l5/l5\ngil/' git/f; commit; need ogv git import git; need ogv decide $(conflicts) --all
show g merge ogv; said CONFLICT; sed -i '/^[<=>]/d' git/f; [ -z "$CONTROL" ] || ogv cat f > git/f
commit Merge; show ogv git import git; tree f
expect "$(ogv cat f | grep -c gil) gil" "1 gil"
