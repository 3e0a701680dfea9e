# A drop on a branch loses another author's kept edit

Area: Branches and review

**Found by** a tester of the fix for [half a change on a branch](change-on-a-branch-lands-whole.md), before any release had it. Bob's change was held in one of two files. Cy made the same edit as his in the other, and was kept. To drop Bob's held edit then took Cy's line out.

**Cause.** The drop gave up the rest of Bob's change unless that displaced later work. The keep had changed no line, so nothing showed that it counted on his.

**Fix.** That fix is undone, so a decision on a branch is about one file.

**Test.** `checks/bugs/tests/branches/drop-on-a-branch-spares-anothers-kept-edit.py`.

**Cost.** The older bug is open again.
