# Input: the tree has out/.gitignore, which hides all of out/. A clone has --only src. Its build writes out/build.log, and an edit of src is landed.
# Without the fix: out/build.log lands too, and history keeps it for good.
# Right: it is left out, as in a full clone, and as in Git's sparse checkout.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir -p base/src base/out; lines a > base/src/a.txt; printf '*\n!.gitignore\n' > base/out/.gitignore; need ogv import base
if [ -z "$CONTROL" ]; then need ogv clone "$OGV_URL" work --only src; else need ogv clone "$OGV_URL" work; fi
cd work; mkdir -p out; echo 'deploying with password made-up' > out/build.log; echo more >> src/a.txt
show ogv land -m More
expect "$(files)" "out/.gitignore src/a.txt"
