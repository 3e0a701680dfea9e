# Ada sets retries = 5. Git adds a line; then it sets retries = 9 and changes that new line. A bot merges changes to different lines.
# Right: the bot leaves the clash, and keeping Git's side gives one `retries`. CONTROL=1: Git's second commit leaves its new line alone.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; { echo retries=3; lines l; } > git/f; commit; need ogv git import git; people ada
cd ada; sed -i s/retries=3/retries=5/ f; need ogv land -m Five; cd ..
echo port=80 >> git/f; commit
sed -i s/retries=3/retries=9/ git/f; [ -n "$CONTROL" ] || sed -i s/port=80/port=81/ git/f; commit
need ogv git import git; show ogv conflicts; show ogv resolve f=lines --once
[ -z "$(conflicts)" ] || show ogv decide "$(first_conflict)" --keep "$(ogv conflicts | awk '$1 == "held" { print $2 }')"
expect "$(ogv cat f | grep retries | paste -sd' ')" "retries=9"
