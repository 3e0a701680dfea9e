# Input: Bob edits `src/b` and adds `src/n`. Ada, who has not synced, edits the same line, moves `src` to `lib`, and lands with `--each-file`.
# Right: the move is held whole. Once it is kept, all the files are there, and Bob's new one too.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir -p base/src; for name in a b c; do lines $name 3 > base/src/$name; done; need ogv import base; people ada bob
cd "$T/bob"; sed -i s/b2/bob/ src/b; lines n > src/n; need ogv land -m Edit
cd "$T/ada"; need ogv mv src lib; sed -i s/b2/ada/ lib/b; show ogv land -m Move --each-file; said '^Held'
cd "$T"; before=$(files)
for id in $(conflicts); do show ogv decide "$id" --keep ada; done
expect "$before, then $(files), $(tree lib/b)" "src/a src/b src/c src/n, then lib/a lib/b lib/c lib/n, b1 ada b3"
