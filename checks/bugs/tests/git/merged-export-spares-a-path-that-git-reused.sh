# Ada edits `engine` and `next`, which is exported. Git renames engine to legacy and next to engine, and then merges the export with each edit in its file.
# Right: the tree is Git's, and no conflict is open. With CONTROL=1 Git reuses no path. With LATE=1 the renames are imported only with the merge.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; lines old > git/engine; lines new > git/next; commit; need ogv git import git; people ada
cd ada; sed -i s/old5/fixed/ engine; sed -i s/new2/better/ next; need ogv land -m Fix; cd ..; need ogv git export git
new=engine; [ "$CONTROL" != 1 ] || new=fresh
need g mv engine legacy; commit; need g mv next $new; commit; [ "${LATE:-}" = 1 ] || need ogv git import git
need g merge -s ours --no-commit ogv; cp ada/engine git/legacy; cp ada/next git/$new; commit Merge; show ogv git import git
expect "$(files): $(tree legacy), $(tree $new), $(conflicts | wc -l) open" "$new legacy: $(paste -sd' ' git/legacy), $(paste -sd' ' git/$new), 0 open"
