# A redo loses a line that only stood beside a removed one

Area: Undo

**Found by** the account of lines, on a fresh seed. An author moved a line, and removed its new neighbour. All of that was undone, someone removed the neighbour too, and the undo was undone. The moved line left its first place, and did not come to its second.

**Cause.** The undo took out one line and brought back the other in a single hunk. The count read that as a replacement, and whoever removes a replacement answers for what it replaced.

**Fix.** An undo's hunk is no replacement if nothing had replaced the lines that it brings back.

**Test.** `checks/bugs/tests/undo/redo-loses-no-line-that-only-stood-beside-a-removed-one.py`.

**Cost.** One more pass over the traced hunks.
