# A repository that never imported is exported, gets LFS and text rules, and is exported again.
# Right: the tree that a first export gives. CONTROL=1 leaves out the first export.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada
cd "$T/ada"; head -c 3000 /dev/zero > m.bin; printf 'a\r\nb\r\n' > w.txt; need ogv land -m start
[ "$CONTROL" = 1 ] || need ogv git export "$T/git"
printf '*.bin filter=lfs diff=lfs merge=lfs -text\n*.txt text\n' > .gitattributes; need ogv land -m rules
need ogv git export "$T/git"
expect "$(g cat-file -s ogv:m.bin) $(g cat-file -s ogv:w.txt)" "129 4"
