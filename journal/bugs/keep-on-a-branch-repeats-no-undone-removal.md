# A keep on a branch ignored a later undo

Area: Branches and review

**Found by** a tester of the record. A line whose removal was undone left main, and an undone line came back.

**Cause.** A side was the branch as the last stuck edit's author left it, with edits that had been given up since.

**Fix.** `sides_by_now` leaves out what has been given up, and lays what has come back. Skipping every settled edit would be wrong: a decision may have kept its lines, or a stuck edit may rest on it. Those stay.

**Test.** `branches/keep-on-a-branch-repeats-no-undone-removal.py` and `branches/keep-on-a-branch-brings-back-no-undone-line.py`.

**Cost.** A file with such an undo is laid again for its conflict.
