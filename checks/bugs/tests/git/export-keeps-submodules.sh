# Input: a history with a submodule is imported, and a bare clone of it is the mirror. A later commit is imported from the other repository. Ada then lands a .gitattributes, and that is exported to the mirror.
# Without the fix: the export has no submodule, and says nothing. Git merges it cleanly, and deletes the submodule.
# Right: the export keeps the submodule that its branch has, or is refused.
. "$(dirname "$0")/../helpers/team.sh"

up; need git init -b main git; lines a 3 > git/a.txt; mkdir git/sub; need g add -A
need g update-index --add --cacheinfo 160000,1111111111111111111111111111111111111111,sub; commit
need ogv git import git; need git clone --bare git mirror.git; need ogv git export mirror.git; people ada
lines p 3 > git/p.txt; commit 'A pull request'; need ogv git import git
[ -z "$CONTROL" ] || need git -C mirror.git fetch ../git main:main # The control gives the mirror that commit.
cd "$T/ada"; echo '*.png binary' > .gitattributes; need ogv land -m Attributes; cd "$T"
show ogv git export mirror.git; need g fetch ../mirror.git ogv:ogv; show g merge ogv
expect "$(g ls-tree --name-only HEAD | paste -sd' ')" ".gitattributes a.txt p.txt sub"
