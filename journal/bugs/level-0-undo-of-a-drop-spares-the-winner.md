# At level 0, undoing a drop does not displace the winner

Area: Undo

Found by a tester of undo. Two held edits, one built on the other, were dropped. Undoing that put them in the tree, and pushed the winner's lines out.

**Cause.** Format 1 cannot say that an edit waits, so its copy needs its own rival. An edit that is built on a held one has no rival, and its copy
could apply.

**Fix.** Such a copy needs both the settled edit and what settled it, which can never be.

**Test.** `checks/bugs/tests/undo/level-0-undo-of-a-drop-spares-the-winner.py`.

**On the way.** The account of lines met it again at level 0, with a base that was still open.

**Cost.** None.
