# Ada and Git both create a, and Git's is dropped. Git renames its own to b. Right: Ada's file stays at a. CONTROL=1 leaves the first conflict open.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; lines k > git/k; commit; need ogv git import git; people ada
cd ada; lines n > a; need ogv land -m New; cd ..
lines g > git/a; commit; need ogv git import git; [ -n "$CONTROL" ] || need ogv decide $(conflicts) --drop
need g mv a b; commit; show ogv git import git; files; echo "b: $(tree b)"
expect "$(tree a)" "$(lines n | paste -sd' ')"
