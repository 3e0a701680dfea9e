# An import stops within a merge whose side has moved a to r. Ada lands a new a. The import is run again.
# Right: Git's tree and her file, with no conflict. CONTROL=1: her file has another name.
. "$(dirname "$0")/../helpers/team.sh"
up; need git init -b main git; lines a > git/a; commit; need g branch side; echo m > git/m; commit; need ogv git import git
need g checkout side; need g mv a r; commit
{ printf '\0'; head -c 10485760 /dev/urandom; } > git/big; commit; need g commit --allow-empty -m pad; echo late > git/late; commit
need g mv r s; commit; sed -i s/a5/GIT/ git/s; commit; need g checkout main; need g merge side -m merge
# An object that is missing for a while stops the import at a known place, as a kill might.
H=$(g rev-parse HEAD:late); OBJECT=git/.git/objects/${H:0:2}/${H:2}; need mv "$OBJECT" object
ogv git import git >/dev/null 2>&1; need ogv cat r; need mv object "$OBJECT"
people ada; cd "$T/ada"; lines n > "$([ "$CONTROL" = 1 ] && echo other || echo a)"; need ogv land -m new; said Landed
cd "$T"; show ogv git import git; files; ogv conflicts 2>/dev/null | grep ^Conflict
expect "$(tree s); $(conflicts | wc -l) conflicts" "a1 a2 a3 a4 GIT a6 a7 a8 a9; 0 conflicts"
