# `text=auto`. Ada's CRLF file is exported, and Git merges that. Both change line 2, and Git's is dropped. Ada changes line 7. Git changes line 2 again, and that is kept.
# Right: only line 2 changes. CONTROL=1: the file has plain newlines.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; echo '* text=auto' > git/.gitattributes; commit; need ogv git import git; people ada
cd ada; lines l > f; [ -n "$CONTROL" ] || sed -i 's/$/\r/' f; need ogv land -m New; cd ..; need ogv git export git; need g merge ogv
cd ada; sed -i s/l2/ada2/ f; need ogv land -m Two; cd ..
sed -i s/l2/first/ git/f; commit; need ogv git import git; need ogv decide "$(first_conflict)" --drop
cd ada; sed -i s/l7/ada7/ f; need ogv land -m Seven; said Landed; cd ..
sed -i s/first/second/ git/f; commit; need ogv git import git; show ogv conflicts
show ogv decide "$(first_conflict)" --keep "$(ogv conflicts | awk '$1 == "held" { print $2 }')"
expect "$(tree f | tr -d '\r'), $(ogv blame f | grep -c gil) by Git" "l1 second l3 l4 l5 l6 ada7 l8 l9, 1 by Git"
