# Input: Bob's change to a.txt and to the binary logo.bin is held, as Ada has changed the binary. He runs `sync --merge`, which sets his
# binary aside as logo.bin.yours, and lands without having merged or discarded it.
# Without the fix: a.txt lands alone, and the whole held change is withdrawn. His binary is then in no conflict, only in the `.yours` file.
# Right: "a land that replaces a held change must have all of its files, apart from those that you have discarded", so it is refused.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a > base/a.txt; printf '\0base' > base/logo.bin; need ogv import base; people ada bob
cd "$T/ada"; printf '\0ada' > logo.bin; need ogv land -m Ada
cd "$T/bob"; printf '\0bob' > logo.bin; sed -i s/a2/BOB/ a.txt; need ogv land -m Bob; said '^Held'
need ogv sync --merge; said logo.bin.yours
ogv land -m Again; status=$?
expect "exit status $status; $(ogv conflicts 2>/dev/null | grep -c ^Conflict) open" "exit status 1; 1 open"
