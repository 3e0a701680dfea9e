# A keep on a branch did not name the file that it deleted

Area: Branches and review

**Found by** a tester of decisions. Keeping one of two files at a path gave an empty `removed`.

**Cause.** That delete was left out of the decision's account.

**Fix.** `Draft::evict` deletes the file and accounts for its lines.

**Test.** `checks/bugs/tests/branches/decision-on-a-branch-names-the-file-that-it-deletes.py`

**Cost.** None.
