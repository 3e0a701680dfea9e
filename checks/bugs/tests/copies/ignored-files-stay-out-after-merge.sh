# Input: Bob has a new .gitignore, which hides his settings.local. Ada lands a .gitignore too, so he runs `sync --merge`, which sets his aside. He lands an edit.
# Without the fix: settings.local lands, and history keeps it for good.
# Right: a file that a sync has parted from its rule is withheld.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a > base/a.txt
[ -z "$CONTROL" ] || : > base/.gitignore # In the control both edit a .gitignore that is tracked.
need ogv import base; people ada bob
cd "$T/ada"; echo '*.o' > .gitignore; need ogv land -m Ada
cd "$T/bob"; echo settings.local > .gitignore; echo 'password = made-up' > settings.local; echo BOB >> a.txt; need ogv status
show ogv sync --merge; [ -z "$CONTROL" ] || need ogv sync --discard .gitignore
show ogv land -m Bob
expect "$(files)" ".gitignore a.txt"
