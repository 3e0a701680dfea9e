# A bisection acquits no culprit by a tree that never was

Area: Watches and history

**Found by** a tester of history. `bisect` named a sound commit of a merged Git branch, and left out the faulty one.

**Cause.** It trusted the failure of main with half of that branch, a tree that neither Git nor main ever had.

**Fix.** Such a failure acquits later commits only if the bad tree passes with the suspects left out. Never to acquit them would name half of most branches.

**Test.** `checks/bugs/tests/watches/bisection-acquits-no-culprit-by-a-tree-that-never-was.py`.

**Cost.** One more test. If later commits build on the suspect's lines, they are named too.
