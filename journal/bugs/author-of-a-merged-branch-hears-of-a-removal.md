# The author of a merged branch hears of a removal

Area: Watches and history

**Found by** a tester of clients. A reviewer merged Bob's line, and a decision removed it. His watch said nothing, and the conflict was never among his.

**Cause.** A file and a conflict counted as an author's only by who had signed the edit.

**Fix.** A file also counts for everyone whom the edit credits with a line, so the author hears of the removal. The same for a conflict was taken out again: undos and moves credit lines too, and the account of lines found conflicts listed for authors who had no part in them. So the script is still marked.

**Test.** `checks/bugs/tests/watches/author-of-a-merged-branch-hears-of-a-removal.py`.

**Cost.** Views are rebuilt.

**What is left.** The conflict under `--mine`, the notice `contested`, and the news of an undone merge, still go only to whoever submitted it.
