# Bob deletes l3 to l5. Ada's line between l4 and l5 is held, and kept with --all. Without a sync she rewrites l3 and l4, and that is kept.
# Right: her lines are in the order in which she has them. CONTROL=1: her first land is left held.
. "$(dirname "$0")/../helpers/team.sh"
put() { printf '%s\n' "$@" > f; need ogv land -m Edit; }
up; people ada bob; cd ada; put l1 l2 l3 l4 l5; cd ../bob; need ogv sync; put l1 l2 bob
cd ../ada; put l1 l2 l3 l4 close l5; said Held; [ -n "$CONTROL" ] || (cd "$T"; need ogv decide "$(first_conflict)" --all) || exit 2
put l1 l2 open l4 close l5; said Held; op=$(awk 'NR == 1 { print $2 }' "$T/out"); id=$(grep -o 'conflict [0-9a-f]*' "$T/out" | sed -n '1s/.* //p'); cd ..; show ogv conflicts
show ogv decide "$id" --keep "$op"; [ -z "$(conflicts)" ] || show ogv decide "$(first_conflict)" --all; tree f
expect "$(ogv cat f | grep 'open\|close' | paste -sd' ')" "open close"
