# Input: Bob's edit is held. He runs `sync --merge` and keeps both sides, his first. Meanwhile Ada decides the conflict with --all, which puts
# his second. His land is refused, so he runs `sync --merge` and lands, as it tells him to.
# Without the fix: that sync reports a clean merge, and his line is then in the file twice.
# Right: it is there once, or the sync marks a clash.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a 4 > base/a.txt; need ogv import base; people ada bob
cd "$T/ada"; sed -i s/a2/ADA/ a.txt; need ogv land -m Ada
cd "$T/bob"; sed -i s/a2/BOB/ a.txt; need ogv land -m Bob; said '^Held'
need ogv sync --merge; sed -i '/^[<|=>]/d; /a2/d' a.txt
cd "$T/ada"; need ogv decide "$(first_conflict)" --all
cd "$T/bob"; ogv land -m Merged; ogv sync --merge
grep -q '^<<<<<<<' a.txt && { echo 'it has markers, which is right'; exit 0; }
need ogv land -m Merged; tree a.txt
expect "$(ogv cat a.txt | grep -c BOB) of his lines" "1 of his lines"
