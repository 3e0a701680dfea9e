# Ada adds src/early. Git, which lacks it, moves src to lib, and that is imported. Bob, who has not synced, lands 300 new files in src, which are kept.
# Right: all are in lib. Git's next edit still finds its file.
. "$(dirname "$0")/../helpers/team.sh"
up; need git init -b main git; mkdir git/src; lines a > git/src/a; lines b > git/src/b; commit; need ogv git import git; people ada bob
cd ada; lines e > src/early; need ogv land -m Early; cd ..
need g mv src lib; commit; need ogv git import git
cd bob; for n in $(seq 300); do echo "$n" > "src/new$n"; done; show ogv land -m New | tail -3; cd ..
for id in $(conflicts); do need ogv decide "$id" --all; done
echo more >> git/lib/a; commit; need ogv git import git
expect "$(ogv ls | grep -c ^src/) in src, $(ogv ls | grep -c ^lib/) in lib, $(ogv cat lib/a | tail -1)" "0 in src, 303 in lib, more"
