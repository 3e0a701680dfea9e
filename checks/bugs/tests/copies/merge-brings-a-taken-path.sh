# Input: Bob moves a.txt to notes.md and edits it. Ada lands a new notes.md together with a change to b.txt. Bob runs `sync --merge`.
# Without the fix: it brings neither file, however often it is run, and exits with 0.
# Right: `sync --merge` "brings everything", and keeps Bob's file beside the tree's.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a > base/a.txt; lines b > base/b.txt; need ogv import base; people ada bob
cd "$T/ada"; lines ada 3 > notes.md; echo ADA >> b.txt; need ogv land -m Ada
cd "$T/bob"; mv a.txt notes.md; echo BOB >> notes.md; ogv sync --merge; need ogv sync --merge
need grep -r BOB --exclude-dir=.ogv .
expect "$(paste -sd' ' b.txt)" "$(tree b.txt)"
