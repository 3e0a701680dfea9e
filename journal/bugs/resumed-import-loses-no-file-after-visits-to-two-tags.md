# A resumed import loses no file after visits to two tags

Area: Git

**Found by** a tester of the fixes for Git. An import ended during its second visit, and someone edited a file that this visit made. Git's own file at that path stayed out, with no clash.

**Cause.** The next run worked out from Git's trees what the killed one had left in each file. But two visits in a row can leave another file at a path, so the change at that path went to the wrong one.

**Fix.** What an import has left in a file is now read off its own operations on that file, in `remains.rs`. That serves visits and half merges alike. After a visit, one return takes every file from there to the last exact commit, and nothing is undone.

**What failed.** The first version still took the content from the visited commit, and left merges alone. A new test then cut imports of random histories short after each operation, with and without people's edits, and cut the next run short too. It found these older faults, which are all fixed:

| How it showed | Cause |
|---|---|
| The tree stayed as a tag had it, with no clash | The visit went in parts, as a large one does, or one that makes a link. Its record names no files. |
| A merge's lines were in neither the tree nor a conflict | A side commit had come in only as far as it fitted, but counted as whole. So people seemed to have removed the rest. |
| Every later import failed | It tried to undo a held change, or a held file that had replaced another. Those now stay. |
| A link became a plain file | An undo does that to a link whose target has several lines. The import now sets the mode back. |
| Two [deletes of Git's were passed over](gits-delete-of-an-edited-file-is-held.md) | Neither needs a kill |

**Test.** `checks/bugs/tests/git/resumed-import-loses-no-file-after-visits-to-two-tags.py`, and `crates/git/tests/git/interrupted.rs`.

**Cost.** A few reads for each such file. Git's held side of a file that becomes a link can be in its conflict twice after a kill.
