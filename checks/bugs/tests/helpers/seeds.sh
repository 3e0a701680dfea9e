# Sourced by a script that replays seeds of the simulator. A seed plays another run once the nodes send other
# messages, so such a script may pass while its bug is open.
replay() {
    for seed; do
        said=$("$OGV" sim --seed "$seed" 2>&1) && continue
        grep "^seed $seed: " <<<"$said" && exit 1
        echo "$said"; exit 2
    done
    exit 0
}
