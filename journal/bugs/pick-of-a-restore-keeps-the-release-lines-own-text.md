# The pick of a restore brings all of main's text

Area: Branches and review

**Found by** a tester of the fixes to branches. A release line lost its own fix, and gained a feature that nobody had picked.

**Cause.** Since `f6268b47`, every restore gave a deleted file its own lines. Only the undo of a merged delete needs that.

**Fix.** That rule is gone. The undo of a merged delete starts from the lines that main had at the merge, so the plain three-way merge brings the branch's.

**Test.** `checks/bugs/tests/branches/pick-of-a-restore-keeps-the-release-lines-own-text.py` and `keeping-all-of-a-restore-on-a-branch-keeps-mains-edit.py`.

**Cost.** None.
