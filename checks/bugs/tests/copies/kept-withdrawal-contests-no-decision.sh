# A land of one file that replaces a held edit is signed and killed. Somebody keeps the held edit.
# Right: the withdrawal leaves no conflict of its own. CONTROL=1 leaves out the killed land.
. "$(dirname "$0")/../helpers/team.sh"
need command -v strace
# Kills a land once it is signed and on disk, before it is sent.
killed_land() {
    strace -f -o /dev/null -P "$PWD/.ogv/landing" -P "$PWD/.ogv/landing.new" -e inject=rename,renameat,renameat2:delay_exit=20000000 \
        sh -c 'echo $$ > "$1"; exec "$2" land -m again' sh "$T/pid" "$OGV" >/dev/null 2>&1 & local tracer=$!
    until [ -e .ogv/landing ] || ! kill -0 $tracer; do sleep 0.02; done
    kill -9 "$(cat "$T/pid")" $tracer; wait $tracer 2>/dev/null; need test -e .ogv/landing
}
up; people ada bob
cd "$T/ada"; lines a > a; need ogv land -m start; cd "$T/bob"; need ogv sync
cd "$T/ada"; sed -i s/a5/ADA/ a; need ogv land -m ada
cd "$T/bob"; sed -i s/a5/BOB/ a; need ogv land -m bob; said Held
need ogv sync --merge; lines a | sed s/a5/BOTH/ > a
[ "$CONTROL" = 1 ] || killed_land
cd "$T"; need ogv decide "$(conflicts)" --keep bob
cd "$T/bob"; show ogv land -m again
expect "$(ogv conflicts | grep -c 'decide it differently')" 0
