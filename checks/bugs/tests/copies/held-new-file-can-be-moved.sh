# Input: Ada and Bob each create notes.md, and Bob's is held. He moves his to bob-notes.md, lands and syncs. If that is held too, he keeps it.
# Without the fix: the second land withdraws the file's creation and sends only the move. The conflict has none of his lines, the sync
# removes his file from the disk, and `decide --keep` says "Landed" and gives an empty bob-notes.md.
# Right: bob-notes.md has his three lines.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a > base/a.txt; need ogv import base; people ada bob
cd "$T/ada"; lines ada 3 > notes.md; need ogv land -m Ada
cd "$T/bob"; lines bob 3 > notes.md; need ogv land -m Bob; said '^Held'
need ogv mv notes.md bob-notes.md; need ogv land -m 'Use a free name'; head -2 "$T/out"; need ogv sync
id=$(first_conflict --mine); [ -z "$id" ] || ogv decide "$id" --keep bob
need ogv sync
expect "tree [$(tree bob-notes.md)]; disk [$(paste -sd' ' bob-notes.md)]" "tree [bob1 bob2 bob3]; disk [bob1 bob2 bob3]"
