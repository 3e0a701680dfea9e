# Bob's edit of another line is held, and kept. Ada raises a counter from 41 to 42. So does Bob, who has not seen that, and he lands.
# Right: a conflict of kind `equal` opens. CONTROL=1: his earlier edit had no rival. SYNC=1: nor had it, but he syncs before he lands.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada bob; cd ada; { echo n=41; lines l; } > f; need ogv land -m Start; cd ../bob; need ogv sync
[ -n "$CONTROL${SYNC:-}" ] || { cd ../ada; sed -i s/l8/ada/ f; need ogv land -m Rival; }
cd ../bob; sed -i s/l8/bob/ f; need ogv land -m Edit; cd ../ada
[ -n "$CONTROL${SYNC:-}" ] || need ogv decide "$(first_conflict)" --keep bob
need ogv sync; sed -i s/41/42/ f; need ogv land -m Raise; said Landed
cd ../bob; sed -i s/41/42/ f; [ -z "${SYNC:-}" ] || show ogv sync; show ogv land -m Raise
expect "$(conflicts | wc -l) conflicts" "1 conflicts"
