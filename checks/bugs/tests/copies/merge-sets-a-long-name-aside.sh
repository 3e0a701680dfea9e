# Input: Ada and Bob both change a binary whose name has 255 bytes, and Bob runs `sync --merge`.
# Without the fix: the sync fails, as the name has no room for `.yours`.
# Right: the file has Ada's bytes, and Bob's are in another. CONTROL=1 uses a short name.
. "$(dirname "$0")/../helpers/team.sh"

if [ -z "$CONTROL" ]; then name=$(printf %0255d 0); else name=logo; fi
up; mkdir base; printf '\0base' > "base/$name"; need ogv import base; people ada bob
cd "$T/ada"; printf '\0ada' > "$name"; need ogv land -m Ada
cd "$T/bob"; printf '\0bob' > "$name"; show ogv sync --merge
expect "$(tail -c +2 "$name"), and Bob's in $(grep -l bob ./* | wc -l) file" "ada, and Bob's in 1 file"
