# Two files clash with the same three versions. The tool takes theirs for a and ours for b.
# Right: b has ours. CONTROL=1: Bob's two edits differ.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada bob
cd "$T/ada"; echo 1.0 | tee a > b; need ogv land -m start; cd "$T/bob"; need ogv sync
cd "$T/ada"; echo 1.1 | tee a > b; need ogv land -m ada
cd "$T/bob"; echo 2.0 | tee a > b; [ "$CONTROL" != 1 ] || echo 3.0 > a
show ogv sync --tool 'case $MERGED in */a) cp "$THEIRS" "$MERGED";; *) cp "$OURS" "$MERGED";; esac'
expect "$(cat a) $(cat b)" "1.1 2.0"
