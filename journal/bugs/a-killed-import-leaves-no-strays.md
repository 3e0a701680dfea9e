# A killed import leaves no file in a moved directory

Area: Git

**Found by** a tester of directory moves. Git added a file to a directory that people had moved. The import was killed and run again, and the file stayed behind.

**Cause.** Files follow once all commits are in, and the second run looked only at its own commits.

**Fix.** Each commit of a later import has the label `git.since`, with the commit that its run went on from. A run first looks again at the commits of the one before.
It does so even if that one ended well, since a run with nothing to move writes nothing by which to tell. People's files follow then only if they were there when that run ended.

**Test.** [`gits-new-file-follows-after-a-killed-import.sh`](../../checks/bugs/tests/git/gits-new-file-follows-after-a-killed-import.sh).

**Cost.** One label, and one more comparison of trees for each import. If the last run added or removed a file in a directory, an import with nothing to bring now lists the tree too,
and names again the files that could not follow. Not measured.
