# Input: Ada changes line 2 in ogv. Git's first commit changes lines 2 and 8, and is held. Git's second commit changes only line 8 again.
# The conflict is decided with --all.
# Without the fix: the second commit's contender repeats the first one's line 2, and does not replace its line 8. The file gets GIT2 twice,
# and also the line GIT8 that Git had replaced.
# Right: GIT2 is there once, and GIT8 is gone.
. "$(dirname "$0")/../helpers/team.sh"
commit_and_import() { need git -C "$T/git" add -A; need git -C "$T/git" commit -m change; cd "$T"; need ogv git import "$T/git"; }

up; need git init git; lines a > git/a.txt; commit_and_import; people ada
cd "$T/ada"; sed -i s/a2/ADA/ a.txt; need ogv land -m Ada
sed -i 's/a2/GIT2/; s/a8/GIT8/' "$T/git/a.txt"; commit_and_import; said 'Changed both'
sed -i s/GIT8/NEWER8/ "$T/git/a.txt"; commit_and_import
for n in 1 2 3; do id=$(first_conflict); [ -z "$id" ] || need ogv decide "$id" --all; done
expect "$(tree a.txt)" "a1 ADA GIT2 a3 a4 a5 a6 a7 NEWER8 a9"
