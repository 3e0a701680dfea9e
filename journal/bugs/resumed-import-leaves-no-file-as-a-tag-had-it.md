# A resumed import leaves no file as a tag had it

Area: Git

**Found by** a tester of the fixes for Git imports. If an import is killed while the tree visits a tag, and someone edits a file before the next run, that file keeps the tag's old lines. The next import reports no clash.

**Cause.** A file that people have edited is not undone, and is left for the rest of its merge. A visit has no rest, and was measured from the tag's merge base, so it seemed to have changed nothing.

**Fix.** The next import first makes the return in those files, as a change from the tag's version to the last commit's. It is merged in or held like any commit, and its lines have the writers that they had before the visit.

**What was weighed.** An undo of the visit would spare a line that someone has rewritten, and so lose Git's in silence.

**Test.** `checks/bugs/tests/git/resumed-import-leaves-no-file-as-a-tag-had-it.py`. Its kill could miss the visit, so it restores a backup of that moment.

**Cost.** A few reads for each such file.
