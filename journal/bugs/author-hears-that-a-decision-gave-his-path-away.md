# An author does not hear that a decision gave his path away

Area: Watches and history

**Found by** a tester of clients. Keeping a held new file deletes the one that had the path. Its authors get no notice. This is still open.

**Cause.** A notice of a removal comes only from an edit that settles another.

**A failed attempt.** Views noted each file that an operation deletes while it settles or adopts an edit elsewhere, and told that file's authors. The script still failed. The guess was wrong: a decision over a path settles nothing in either file. It deletes one and names the other again, so a view cannot tell it from a move onto that path.

**Left to try.** Give such a decision a label, and have views go by that.

**Test.** `checks/bugs/tests/watches/author-hears-that-a-decision-gave-his-path-away.py`, which is marked.
