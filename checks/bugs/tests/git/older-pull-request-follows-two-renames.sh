# Ada renames a to b, which Git merges from an export. She renames it to c, and Git is imported. A branch from before edits a, and is merged and imported.
# Right: there is one file, c, with that edit. With CONTROL=1 the branch starts after the merge of the export.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; lines l > git/a; commit; need ogv git import git; people ada; need g branch topic
rename() { cd ada; need ogv mv "$1" "$2"; need ogv land -m Rename; cd ..; }
rename a b; need ogv git export git; need g merge --no-ff ogv
rename b c; need ogv git import git
need g switch topic; [ "$CONTROL" != 1 ] || need g merge main
sed -i s/l5/five/ git/?; commit Edit; need g switch main; need g merge --no-ff topic; show ogv git import git
expect "$(files): $(tree c), $(conflicts | wc -l) open" "c: l1 l2 l3 l4 five l6 l7 l8 l9, 0 open"
