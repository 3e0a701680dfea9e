# Input: Bob's held change to two files is dropped. He rewords one of its lines and lands, which is held. He keeps the contender by the id that `ogv conflicts` prints.
# Wrong: the list shows the id of the dropped change, with the message of the new one, and `decide --keep` says that it "is no contender".
# Right: the id that is listed can be kept.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a > base/a.txt; lines b > base/b.txt; need ogv import base; people ada bob
cd "$T/ada"; sed -i s/a2/ADA/ a.txt; need ogv land -m Ada
cd "$T/bob"; sed -i s/a2/BOB/ a.txt; sed -i 's/b2/ONE\nTWO/' b.txt; need ogv land -m First; said '^Held'
need ogv decide "$(first_conflict)" --drop
sed -i s/TWO/THREE/ b.txt; need ogv land -m Second; said '^Held'; head -1 "$T/out"
ogv decide "$(first_conflict)" --keep "$(ogv conflicts 2>/dev/null | awk '$1 == "held" { print $2 }')"
expect "exit status $?" "exit status 0"
