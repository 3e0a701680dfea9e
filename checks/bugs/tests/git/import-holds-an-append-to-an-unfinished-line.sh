# The file has no final newline. Ada and Git change line 2, and Ada's is kept. Git's next commit changes that line again, and appends one.
# Right: keeping that held commit gives its two lines. CONTROL=1: the file ends in a newline.
. "$(dirname "$0")/../helpers/team.sh"
put() { printf "%s${CONTROL:+\n}" "$(printf '%s\n' "${@:2}")" > "$1"; }
up; mkdir git; need g init -b main; put git/f a b c d e; commit; need ogv git import git; people ada
cd ada; put f a ada c d e; need ogv land -m Edit; cd ..
put git/f a first c d e; commit; need ogv git import git; need ogv decide "$(first_conflict)" --keep ada
put git/f a gil1 c d e gil2; commit; show ogv git import git; show ogv conflicts
show ogv decide "$(first_conflict)" --keep gil; show ogv decide "$(first_conflict)" --all; show ogv conflicts; tree f
expect "$(ogv cat f | grep -c gil) of Git's new lines" "2 of Git's new lines"
