# Input: an import is killed within a large merge, whose new feature.txt is in the tree already. Ada renames that file, and lands. The import is run again.
# Without the fix: her rename is gone, and feature.txt is back. There is no conflict, and the import reports no clash.
# Right: an import "can be resumed, and displaces no work done in ogv".
. "$(dirname "$0")/../helpers/team.sh"
. "$(dirname "$0")/../helpers/interrupted.sh"

cd "$T/ada"; need ogv sync; need ogv mv feature.txt moved.txt; need ogv land -m Ada; said Landed
resume
expect "$(files)" "a.txt m.txt moved.txt n.txt"
