# Undo by author leaves no half of a change

Area: Undo

**Found by** a tester of lines. `undo --author` takes back only part of a multi-file change if someone has since rewritten one of its lines.

**Cause.** Only `undo OP` asks whether it would split a change. The manual says that an undo by author takes back all that it can.

**Why it stays open.** Two promises meet. To leave the change whole would leave work that the undo can take back, and to refuse would stop the programs that rely on it. This was reasoned, and no fix was built. The result lists what is left.

**Test.** `checks/bugs/tests/undo/undo-by-author-leaves-no-half-of-a-change.py`.
