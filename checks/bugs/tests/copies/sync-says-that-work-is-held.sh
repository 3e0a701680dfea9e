# Input: Bob's land is held. He runs `ogv sync` over a slow link, and the node is frozen for one timeout just as sync asks what is held. (Copies of his directory start one after another, so that one of them meets the freeze there.)
# Without the fix: that sync exits 0 and replaces his version of the file, with `"held": []` and without the hint that his work is now only in its conflict.
# Right: a sync that succeeds names the file under `held`; or it fails with 75. CONTROL=1 freezes nothing.
. "$(dirname "$0")/../helpers/team.sh"
need command -v strace
up; NODE=$(grep -o '"pid":[0-9]*' "$T/out" | sed -n '1s/.*://p'); people ada bob
cd "$T/ada"; lines l > f; need ogv land -m start; cd "$T/bob"; need ogv sync
cd "$T/ada"; sed -i s/l5/ADA/ f; need ogv land -m ada
cd "$T/bob"; sed -i s/l5/BOB/ f; need ogv land -m bob; said Held
COPIES=$(seq 24); for n in $COPIES; do cp -a "$T/bob" "$T/copy$n"; done
for n in $COPIES; do
    (cd "$T/copy$n"; strace -f -o /dev/null -e trace=writev -e inject=writev:delay_enter=200000 "$OGV" sync --json --timeout 3 >"$T/said$n" 2>&1; echo $? >"$T/status$n") &
    sleep 0.1
done
[ "$CONTROL" = 1 ] || { need kill -STOP "$NODE"; sleep 3.4; kill -CONT "$NODE"; }
wait
silent=0
for n in $COPIES; do
    # One that has failed must have asked to be tried again, and must say so when it is.
    status=$(cat "$T/status$n")
    if [ "$status" = 75 ]; then (cd "$T/copy$n"; ogv sync --json >"$T/said$n" 2>&1); status=$?; fi
    [ "$status" = 0 ] && grep -q '"held":\["f"\]' "$T/said$n" || { silent=$((silent + 1)); cat "$T/said$n"; }
done
expect "$silent did not say so" "0 did not say so"
