# Input: Bob adds d/new. Ada, who has not seen it, moves d to e with `--each-file`, and undoes that.
# Right: all is in d again. CONTROL=1 lands the move whole.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir -p base/d; for f in a b c; do lines $f > base/d/$f; done; need ogv import base; people ada bob
cd bob; echo x > d/new; need ogv land -m New; cd ../ada
need ogv mv d e; need ogv land -m Move $([ -n "$CONTROL" ] || echo --each-file); said Landed
show ogv undo "$(grep -oE '[0-9a-f]{12}' "$T/out" | sed -n 1p)" || exit 2
expect "$(files)" "d/a d/b d/c d/new"
