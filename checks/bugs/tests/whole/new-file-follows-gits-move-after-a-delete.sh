# Input: Git moves all of `src` to `lib`, and that is imported. Bob then deletes `lib/old`, its only file beside three subdirectories. Ann, who has seen neither, lands `src/new`.
# Wrong: it lands alone in `src`, and nobody is told. Right: it follows or is held. CONTROL=1: Bob deletes nothing.
. "$(dirname "$0")/../helpers/team.sh"
up; need git init -q -b main git; mkdir -p git/src/{x,y,z}
for file in old x/a y/b z/c; do lines "$file" > "git/src/$file"; done; commit
need ogv git import git; people ann
need g mv src lib; commit; need ogv git import git; people bob
[ -n "$CONTROL" ] || { cd "$T/bob"; rm lib/old; need ogv land -m "delete"; }
cd "$T/ann"; lines n > src/new; show ogv land -m new
expect "$(files src)" ""
