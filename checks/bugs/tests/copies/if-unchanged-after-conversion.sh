# Needs version 0.1.
# Input: a sync of version 0.1 left a.txt as it was, because of a clash. Bob takes his edit back, the cluster is upgraded, and with
# version 0.2 he lands an edit of b.txt with `--if-unchanged`. It needs $OGV_0_1.
# Without the fix: "Landed", though his copy never had Ada's change to a.txt.
# Right: exit status 1, as in a copy that version 0.2 synced.
. "$(dirname "$0")/../helpers/team.sh"

old() { "$OGV_0_1" "$@"; }
up old; mkdir base; lines a > base/a.txt; lines b > base/b.txt; need old import base
for w in ada bob; do need old key new $w.key --name $w; need old clone "$OGV_URL" $w --key $w.key; done
cd "$T/ada"; sed -i s/a2/ADA/ a.txt; need old land -m Ada
cd "$T/bob"; sed -i s/a2/BOB/ a.txt; need old sync; said 'left as it is'; sed -i s/BOB/a2/ a.txt
cd "$T"; need old cluster down c; need ogv cluster up c; need ogv cluster upgrade c
cd "$T/bob"; sed -i s/b2/BOB/ b.txt
ogv land -m Bob --if-unchanged; status=$?
echo "tree: $(tree a.txt); disk: $(paste -sd' ' a.txt)"; expect "exit status $status" "exit status 1"
