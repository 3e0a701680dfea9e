# The author of a merged branch hears of a removal

Area: Watches and history

**Found by** a tester of clients. A reviewer merged Bob's line, and a decision removed it. His watch said nothing, and the conflict was never among his.

**Cause.** A file and a conflict counted as an author's only by who had signed the edit.

**Fix.** They also count for everyone whom the edit credits with a line.

**Test.** `checks/bugs/tests/watches/author-of-a-merged-branch-hears-of-a-removal.py`.

**Cost.** Views are rebuilt.

**What is left.** The notice `contested`, and the news of an undone merge, still go only to whoever submitted it.
