# Ada's held line is dropped, and that is undone. She rewrites the line and lands again. All is kept.
# Right: only her new line is there, with Bob's. CONTROL=1: no drop and no undo.
. "$(dirname "$0")/../helpers/team.sh"
put() { printf '%s\n' "$@" > f; need ogv land -m Edit; }
up; people ada bob; cd ada; put l1 l2 l3; cd ../bob; need ogv sync; put l1 bob l3
cd ../ada; put l1 old l3; said Held; cd ..
[ -n "$CONTROL" ] || { need ogv decide "$(first_conflict)" --drop; need ogv undo "$(awk 'NR == 1 { print $2 }' "$T/out")"; }
cd ada; put l1 new l3; cd ..; show ogv conflicts; for id in $(conflicts); do show ogv decide "$id" --all; done
expect "$(tree f)" "l1 bob new l3"
