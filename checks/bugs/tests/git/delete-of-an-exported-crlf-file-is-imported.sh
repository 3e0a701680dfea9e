# Input: .gitattributes has `*.txt text`. Ada lands a file with CRLF endings, which is exported and merged in Git. Git deletes it, and that is imported.
# Without the fix: the file stays in the tree.
# Right: it is deleted, with no conflict. CONTROL=1 gives it plain newlines.
. "$(dirname "$0")/../helpers/team.sh"

up; need git init -b main git; echo '*.txt text' > git/.gitattributes; commit; need ogv git import git; people ada
cd "$T/ada"; if [ -z "$CONTROL" ]; then printf 'one\r\ntwo\r\n'; else printf 'one\ntwo\n'; fi > w.txt; need ogv land -m Ada; cd "$T"
need ogv git export git; need g merge ogv; need g rm w.txt; commit
show ogv git import git
expect "[$(files)], conflicts [$(conflicts)]" "[.gitattributes], conflicts []"
