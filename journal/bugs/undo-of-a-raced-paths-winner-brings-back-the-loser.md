# Undoing a file that was kept at a raced path brings back the other

Area: Undo

**Found by** a tester of lines. Two new files raced for a path across a partition. The one that waited was kept and then undone, which left no file and no conflict.

**Cause.** The undo looked for the decision only if the kept file had been on hold. In a race neither is.

**Fix.** It also finds a decision that named the file again in place, and deleted a file whose name ranked above it.

**Test.** `checks/bugs/tests/undo/undo-of-a-raced-paths-winner-brings-back-the-loser.py`.

**Cost.** Such an undo reads the decision and the files that it deleted.
