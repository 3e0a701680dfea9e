# A close is credited to who closed the branch

Area: Watches and history

Found by a tester. A watch said that Bob had closed his branch, although Ada had.

**Cause.** It took the newest close of the name, and a push that replaces another makes one too.

**Fix.** It takes the first close that names some of the branch's work.

**Test.** `checks/bugs/tests/watches/close-of-a-branch-is-credited-to-who-closed-it.py`.

**Cost.** None.
