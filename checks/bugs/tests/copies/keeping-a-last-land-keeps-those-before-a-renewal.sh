# With CONTROL=1, the key is not renewed.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada; need ogv key new bob.key --name bob --expires 1h; need ogv clone "$OGV_URL" bob --key bob.key
cd "$T/ada"; lines l > f; need ogv land -m start; cd "$T/bob"; need ogv sync
cd "$T/ada"; sed -i s/l5/ADA/ f; need ogv land -m ada
change() { cd "$T/bob"; sed -i "s/l$1/BOB$1/" f; need ogv land -m "line $1"; said Held; cd "$T"; }
change 5; change 6
[ "$CONTROL" = 1 ] || need ogv key grant "$(grep -o '"public": *"[^"]*' bob.key | grep -o '[0-9a-f]*$')" --name bob --expires 8h
change 4; LAST=$(awk '/^Held/ { print $2 }' "$T/out")
show ogv decide "$(conflicts)" --keep "$LAST" || exit 2
expect "$(tree f)" "$(paste -sd' ' "$T/bob/f")"
