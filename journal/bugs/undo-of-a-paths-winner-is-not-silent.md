# Undoing a file that won a path brings back the one that lost it

Area: Undo

Found by a tester of teams. A decision kept Ada's new file, which deleted Bob's at that path. Undoing Ada left the path empty, in silence.

**Cause.** The undo read only the files that had Ada's lines.

**Fix.** Where a decision made a file of the target's lines, its deletes of other files are taken back too.

**Test.** `checks/bugs/tests/undo/undo-of-a-paths-winner-is-not-silent.sh`.

**On the way.** Nothing failed. If Ada's file had applied in a race and only lost its path, the decision made no file, and is not found.

**Cost.** One more file to read for each such delete.
