# A notice names the merged work that is contested

Area: Watches and history

**Found by** a tester of the fixes for notices. If several of your works on a merged branch changed one file, a `contested` notice can name the wrong one.

**Cause,** as read from the code. The new notices of merged work do not tell a merge's works in one file apart.

**Fix.** None has been tried, and the bug is open.

**Test.** `checks/bugs/tests/watches/notice-names-the-merged-work-that-is-contested.py`.
