# Input: Bob's land of line 5 is held. He changes line 6 and lands, then line 4 and lands. All three wait in one conflict. Someone keeps Bob's side.
# Wrong: `--keep bob` is refused ("could be 2 contenders"). `--keep` of his last land gives a file that he never had: it lacks his second land, which is dropped.
# Right: each land "waits with" the held lines that it builds on (working-copies.md), so keeping the last gives Bob's file. CONTROL=1 changes line 7 in place of line 4.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada bob
cd "$T/ada"; lines l > f; need ogv land -m start; cd "$T/bob"; need ogv sync
cd "$T/ada"; sed -i s/l5/ADA/ f; need ogv land -m ada
cd "$T/bob"
for line in 5 6 $([ "$CONTROL" = 1 ] && echo 7 || echo 4); do sed -i "s/l$line/BOB$line/" f; need ogv land -m "line $line"; said Held; done
LAST=$(awk '/^Held/ { print $2 }' "$T/out"); cd "$T"; CONFLICT=$(conflicts)
show ogv decide "$CONFLICT" --keep bob || show ogv decide "$CONFLICT" --keep "$LAST" || exit 2
expect "$(tree f)" "$(paste -sd' ' "$T/bob/f")"
