# Bob lands twice, and both are held. They are dropped, and that is undone. Then all of Bob's work is undone.
# Right: none of his lines is still held, or the result says so. CONTROL=1: he landed once.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada bob; cd ada; lines l > f; need ogv land -m Start; cd ../bob; need ogv sync
cd ../ada; sed -i s/l5/ada/ f; need ogv land -m Ada; cd ../bob
sed -i 's/l5/l5\nbob1/' f; [ -n "$CONTROL" ] || need ogv land -m One; sed -i 's/bob1/bob1\nbob2/' f; need ogv land -m Two; said Held; cd ..
need ogv decide "$(first_conflict)" --drop; need ogv undo "$(awk 'NR == 1 { print $2 }' "$T/out")"
left=$(ogv --json undo --author bob | tee /dev/stderr | grep -c '"reason": *"[^"]*stay'); show ogv conflicts
expect "$([ "$left" = 0 ] && grep -q '+ bob' "$T/out" && echo "still held" || echo "gone or named")" "gone or named"
