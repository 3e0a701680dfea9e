# In files that .ogvrules calls lists, Bob appends after Ada has: once to a file with no final newline, and once on top of a held edit of his own.
# Right: each dry run says what the land then does.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir base; echo '*.list=all' > base/.ogvrules; printf 'a\nb' > base/open.list; lines l 3 > base/held.list; need ogv import base; people ada bob
cd ada; printf '\nada' >> open.list; sed -i s/l3/ada/ held.list; need ogv land -m Ada; cd ../bob
is_held() { ogv land --json -m Bob "$@" | python3 -c 'import json, sys; print(json.load(sys.stdin)["held"])'; }
printf '\nbob' >> open.list; open="$(is_held --dry-run) $(is_held)"
sed -i s/l3/bob/ held.list; need ogv land -m Bob; said Held
echo more >> held.list; held="$(is_held --dry-run) $(is_held)"
expect "$open, $held, $(tree open.list), $(tree held.list)" "False False, False False, a b ada bob, l1 l2 ada more"
