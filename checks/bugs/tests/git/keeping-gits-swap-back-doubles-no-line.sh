# Ada removes c and d. Git swaps the two, which is held, and all is kept. Git swaps them back, and that is kept if it is held.
# Right: no line is there twice, as neither Git nor Ada ever had one so. With CONTROL=1 the first swap is dropped.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; printf '%s\n' b c d e > git/f; commit; need ogv git import git; people ada
cd ada; printf '%s\n' b e > f; need ogv land -m Remove; cd ..
printf '%s\n' b d c e > git/f; commit Swap; need ogv git import git
need ogv decide "$(first_conflict)" "$([ "$CONTROL" = 1 ] && echo --drop || echo --all)"
printf '%s\n' b c d e > git/f; commit Revert; need ogv git import git; show ogv conflicts
for id in $(conflicts); do show ogv decide "$id" --keep gil; done
expect "$(tree f)" "b c d e"
