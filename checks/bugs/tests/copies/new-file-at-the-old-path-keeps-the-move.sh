# Bob runs ogv mv a b, writes a new a, and moves b on with a plain mv.
# Right: Ada's edit follows the file to c. CONTROL=1 uses ogv mv twice.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada bob
cd "$T/ada"; lines a > a; need ogv land -m start; cd "$T/bob"; need ogv sync
need ogv mv a b; echo shim > a
if [ "$CONTROL" = 1 ]; then need ogv mv b c; else mv b c; fi
show ogv status; need ogv land -m move
cd "$T/ada"; sed -i s/a5/ADA/ a; show ogv land -m edit
expect "$(tree a); $(tree c)" "shim; a1 a2 a3 a4 ADA a6 a7 a8 a9"
