# A cherry-pick of an export

Area: Git

Found by a tester of working copies and Git. Git reverted an export and applied it again. The import passed over that, and the next export took the
change out of Git.

**Cause.** An export was known by its trailers and tree alone.

**Fix.** A commit that Git has made counts as an export only if no earlier commit has the same tree and token. Sealing the parents instead would not
have covered old exports, and would have disowned one that a host rebases.

**Cost.** One walk of Git's history, if such a commit is met.

**Test.** [`cherry-picked-export-is-imported.sh`](../../checks/bugs/tests/git/cherry-picked-export-is-imported.sh).
