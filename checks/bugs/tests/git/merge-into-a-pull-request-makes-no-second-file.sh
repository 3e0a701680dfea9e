# Git's main renames a to b, and is imported. Ada renames it to c. A branch from before edits a, and merges main. Main goes on, merges that branch, and is imported.
# Right: there is one file, c, with that edit. With CONTROL=1 the branch does not merge main.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; lines l > git/a; commit; need g branch topic
need g mv a b; commit Rename; need ogv git import git; people ada
cd ada; need ogv mv b c; need ogv land -m Rename; cd ..
need g switch topic; sed -i s/l5/five/ git/a; commit Edit; [ "$CONTROL" = 1 ] || need g merge main
need g switch main; need g commit --allow-empty -m Later; need g merge --no-ff topic; show ogv git import git
expect "$(files): $(tree c), $(conflicts | wc -l) open" "c: l1 l2 l3 l4 five l6 l7 l8 l9, 0 open"
