# A land that replaces a held change is signed and killed. Somebody keeps the held change.
# Right: the next land is refused, and the entry is there once. CONTROL=1 leaves out the killed land.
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
cd "$T/ada"; lines a > a; lines n 2 > NEWS; echo NEWS=all > .ogvrules; need ogv land -m start; cd "$T/bob"; need ogv sync
cd "$T/ada"; sed -i s/a5/ADA/ a; need ogv land -m ada
cd "$T/bob"; sed -i s/a5/BOB/ a; echo ENTRY >> NEWS; need ogv land -m bob; said Held
need ogv sync --merge; cp "$T/ada/a" a
[ "$CONTROL" = 1 ] || killed_land
cd "$T"; need ogv decide "$(conflicts)" --all
cd "$T/bob"; show ogv land -m again
expect "$(tree NEWS)" "n1 n2 ENTRY"
