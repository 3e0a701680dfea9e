# An undo by author misses picked work

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. Another's pick had brought those lines to main, and the result did not list them.

**Cause.** It looked only at the merges of each work's own branch.

**Fix.** It looks for the lines of unmerged works in their files on main, and lists the merge that has brought them, as it does any branch with others' work.

**Test.** `checks/bugs/tests/branches/undo-by-author-lists-work-that-a-pick-has-merged.py`.

**Cost.** A read of each file that such a work writes. A picked new file is looked for only at its first path.
