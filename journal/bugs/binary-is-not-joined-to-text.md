# An undo does not join a binary to text

Area: Undo

Found by a tester of undo. A replaced a small binary by text, B rewrote one line, and undoing A gave the binary with B's line after it.

**Cause.** The trace has no text of removed lines, so the undo could not see that they were a binary.

**Fix.** Where others have worked at the place, it reads that text. A binary comes back only into an empty file, and the result says so otherwise.

**Test.** `checks/bugs/tests/undo/binary-is-not-joined-to-text.py`.

**On the way.** Nothing failed.

**Cost.** The same fetch as for [typed-back text](typed-back-lines-are-not-doubled.md). The time was not measured.
