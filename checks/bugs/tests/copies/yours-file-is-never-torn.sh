# Input: `sync --merge` is killed, or finds the disk full, while it copies Bob's binary to NAME.yours. Here a limit on file sizes stops it.
# Without the fix: a truncated logo.bin.yours stays, and `status` calls it "your version". The next sync puts the real one in logo.bin.yours-2.
# Right: "every file is whole".
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; printf '\0base' > base/logo.bin; need ogv import base; people ada bob
cd "$T/ada"; printf '\0ada' > logo.bin; need ogv land -m Ada
cd "$T/bob"; { printf '\0'; head -c 1000000 /dev/urandom; } > logo.bin; cp logo.bin "$T/mine"
(ulimit -c 0 -f 500; "$OGV" sync --merge; true) >/dev/null 2>&1
need ogv sync --merge; ogv status
torn=; for file in logo.bin.yours*; do cmp -s "$file" "$T/mine" || torn+="$file ($(wc -c < "$file") of 1000001 bytes)"; done
expect "torn: [$torn]" "torn: []"
