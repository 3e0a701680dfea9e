# Ada and Git both create a, and Git's is dropped. Git changes one line of its own, and that is kept. Right: a is Git's file. CONTROL=1 leaves the first conflict open. BOT=1 runs a bot instead.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; lines k > git/k; commit; need ogv git import git; people ada
cd ada; lines n > a; need ogv land -m New; cd ..
lines g > git/a; commit; need ogv git import git; [ -n "$CONTROL" ] || need ogv decide $(conflicts) --drop
sed -i s/g1/G1/ git/a; commit; need ogv git import git; show ogv conflicts
[ -z "${BOT:-}" ] || { show ogv resolve '*=lines' --once; expect "$(tree a)" "$(lines n | paste -sd' ')"; }
show ogv decide $(conflicts) --keep gil
expect "$(tree a)" "$(paste -sd' ' git/a)"
