# Ada and Bob each add a line at the top of a file with a BOM, as an editor saves it. All is kept.
# Right: the old first line is there once, and the only mark is at the start. CONTROL=1: the file has no mark.
. "$(dirname "$0")/../helpers/team.sh"
bom=$'\xef\xbb\xbf'; [ -z "$CONTROL" ] || bom=
up; people ada bob; cd ada; { printf %s "$bom"; lines l 3; } > f; need ogv land -m Start; cd ../bob; need ogv sync
for who in ada bob; do cd "$T/$who"; { printf '%s\n' "$bom$who"; lines l 3; } > f; need ogv land -m Top; done; cd ..
show ogv decide "$(first_conflict)" --all
expect "$(tree f | sed "1s/^$bom//; s/"$'\xef\xbb\xbf'"/<BOM>/g")" "ada bob l1 l2 l3"
