# Input: .gitattributes has `* text=auto`. A new file with CRLF endings is landed and exported.
# Without the fix: the commit has the CRs. `git add` would have removed them.
# Right: "Files are stored as `git add` would store them".
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; printf 'one\r\ntwo\r\n' > base/w.txt
if [ -z "$CONTROL" ]; then echo '* text=auto'; else echo '* text'; fi > base/.gitattributes
need ogv import base; need ogv git export mirror.git
cp -r base git; need g init; need g add -A
expect "$(git -C mirror.git cat-file -s ogv:w.txt) bytes" "$(g cat-file -s :w.txt) bytes"
