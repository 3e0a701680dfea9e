# Ada's land is held, and kept with --all. Without a sync she adds a line at the top, and then one after her kept lines. Both are held, and all is kept.
# Right: every line of hers is in the file once. CONTROL=1: she adds no line at the top.
. "$(dirname "$0")/../helpers/team.sh"
put() { printf '%s\n' "$@" > f; need ogv land -m Edit; }
up; people ada bob; cd ada; put l1 l2 l3 l4; cd ../bob; need ogv sync; put bob l1 l2 l3 l4
cd ../ada; put l2 l3 l4 kept1 kept2; said Held; (cd "$T"; need ogv decide "$(first_conflict)" --all) || exit 2
top=top; [ -z "$CONTROL" ] && put $top l2 l3 l4 kept1 kept2 || top=
put $top l2 l3 l4 kept1 kept2 last; said Held; cd ..; show ogv conflicts
for id in $(conflicts); do show ogv decide "$id" ${HOW:---all}; done
expect "$(tree f)" "$(echo bob $top l2 l3 l4 kept1 kept2 last)"
