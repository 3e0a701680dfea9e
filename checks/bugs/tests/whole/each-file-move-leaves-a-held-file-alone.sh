# Input: Bob edits `src/b` and adds `src/n`. Ada, who has not synced, edits the same line, moves `src` to `lib`, and lands with `--each-file`.
# Right: Bob's new file goes along. The contested one waits where it is, and moves once Ada's edits are kept.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir -p base/src; for name in a b c; do lines $name 3 > base/src/$name; done; need ogv import base; people ada bob
cd "$T/bob"; sed -i s/b2/bob/ src/b; lines n > src/n; need ogv land -m Edit
cd "$T/ada"; need ogv mv src lib; sed -i s/b2/ada/ lib/b; show ogv land -m Move --each-file; said '^Held'
cd "$T"; before=$(files)
for id in $(conflicts); do show ogv decide "$id" --keep ada; done
expect "$before, then $(files), $(tree lib/b)" "lib/a lib/c lib/n src/b, then lib/a lib/b lib/c lib/n, b1 ada b3"
