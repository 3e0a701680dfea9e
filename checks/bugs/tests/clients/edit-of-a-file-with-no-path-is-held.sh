# Input: Bob replaces the directory d by a file d, with --each-file. Ada has changed d/f, so the delete is held and his file waits for its
# path. He then rewrites d and lands.
# Wrong: "Landed", with `"held": false` and no conflict, but the tree has no file d.
# Right: "Held", with the conflict over the path.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir -p base/d; lines a > base/d/f; need ogv import base; people ada bob
cd "$T/ada"; sed -i s/a2/ADA/ d/f; need ogv land -m Ada
cd "$T/bob"; rm -r d; lines first 3 > d; need ogv land -m Bob --each-file; said '^Held'
lines second 3 > d; ogv land -m Again 2>&1 | tee "$T/said"
echo "the tree has: $(ogv ls | paste -sd' ')"
! grep -q '^Landed' "$T/said" || [ "$(tree d)" = "second1 second2 second3" ]
