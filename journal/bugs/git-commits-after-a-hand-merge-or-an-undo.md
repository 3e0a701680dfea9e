# Git's next commit after a merge by hand, or after an undo

Area: Git

**Found by** a tester of the fixes to imports, as two bugs. Both ended when [Git got one held edit in each file](../one-held-edit-of-gits.md).

**A line is doubled, which is a regression.** Two held commits were merged by hand, and a line that one had replaced stayed. Git put that line back, and keeping all gave it twice.
A clashing commit is made on Git's earlier ones that are held or kept, and an edit counts as kept if the decision that settled it has hunks. A merge by hand has hunks even if it takes none of the edit's lines.

One fix was built. It passed over an edit that wrote text, if the decision credits none of that and no other edit is built on it. That mends this story. But on the tester's random histories, 19 files came out wrong against 15, in one run of each, so it was taken out.
The change that caused this stays, as it took the failures of another generator from 106 to 17.

**A replaced line stays.** A held commit was dropped, and the drop undone. Git then replaced that commit's line, and keeping all gave both lines. 0.2.0 does the same.
The edit that is held again has a new id, so the new commit is probably not built on it. That was not traced, and no fix was tried.

**Test.** [`revert-after-a-merge-by-hand-doubles-no-line.py`](../../checks/bugs/tests/git/revert-after-a-merge-by-hand-doubles-no-line.py) and [`commit-replaces-a-line-whose-drop-was-undone.py`](../../checks/bugs/tests/git/commit-replaces-a-line-whose-drop-was-undone.py).
