# Input: an import is killed within a large merge, whose new feature.txt is in the tree already. Ada edits one line of it, and lands. The import is run again.
# Without the fix: feature.txt has only her line. Git's file is held in a conflict with it, so that neither side is her edited file.
# Right: the file stays as she left it, since Git has not changed it since.
. "$(dirname "$0")/../helpers/team.sh"
. "$(dirname "$0")/../helpers/interrupted.sh"

cd "$T/ada"; need ogv sync; sed -i 's/f2/ADA/' feature.txt; need ogv land -m Ada; said Landed
resume
expect "$(tree feature.txt)" "f1 ADA f3 f4 f5"
