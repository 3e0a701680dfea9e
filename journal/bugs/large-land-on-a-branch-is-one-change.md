# Undo and pick took only part of a large land on a branch

Area: Branches and review

**Found by** a tester of branches. A pick of 1,000 new files brought 376.

**Cause.** A large land is several works, and its id names the last. Undo and pick took just that one.

**Fix.** They take all the works that were signed together, which share an author, a stamp and a nonce. A new label was considered, but works that are already stored would lack it. Each work still counts as soon as it is saved, so a reader can see part of a land that is on its way.

**Test.** `checks/bugs/tests/branches/large-land-on-a-branch-is-one-change.py`

**Cost.** A read of the branch for each undo or pick of a work. No format changes.
