# The file that Git's path means

Area: Git

Found by a tester of working copies and Git. People moved `a.txt` and made a new one. Two imports later, Git's rename of its `a.txt` went to the new
file.

**Cause.** An import took ogv's tree at the last import for Git's.

**Fix.** Before a path is first used, the import checks who gave the file that name. If it was not Git, the path means the file that an import last
put there, or the one in the newest export that Git has merged, whichever is later. Git's next version of a held new file takes the place of its
first.

**On the way.** The drop of a held new file's first version was made to wait, like the rest of a clashing change, and so dropped nothing.

**Cost.** A read or two for each commit that touches a path for the first time in a run. Where people have named the file, one walk of Git's history,
and a search of ogv's for that path; not measured.

**Test.** [`import-follows-a-reused-path.sh`](../../checks/bugs/tests/git/import-follows-a-reused-path.sh),
[`paths.rs`](../../crates/git/tests/git/paths.rs).
