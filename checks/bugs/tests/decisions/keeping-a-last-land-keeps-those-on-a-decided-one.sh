# Ada's land is held, and kept. Without a sync she adds a line at the top, and then one at the end. Both are held, and the last is kept.
# Right: the file has both lines.
. "$(dirname "$0")/../helpers/team.sh"
put() { printf '%s\n' "$@" > f; need ogv land -m Edit; }
up; people ada bob; cd ada; put l1 l2 l3 l4; cd ../bob; need ogv sync; put bob l1 l2 l3 l4
cd ../ada; put l2 l3 l4 kept; said Held; (cd "$T"; need ogv decide "$(first_conflict)" --all) || exit 2
put top l2 l3 l4 kept; put top l2 l3 l4 kept last; said Held; op=$(awk 'NR == 1 { print $2 }' "$T/out"); cd ..
need ogv decide "$(first_conflict)" --keep "$op"
expect "$(ogv cat f | grep 'top\|kept\|last' | paste -sd' ')" "top kept last"
