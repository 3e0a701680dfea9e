# The highest number stops no branch

Area: Branches and review

**Found by** a tester of the gate. After one act with the number 2^64 - 1, a lone author's lands were held at random.

**Cause.** Admission did not bound `number`, so all later acts tied.

**Fix.** The bound is 2^62 plus 1,024 for each millisecond of the node's clock. A fixed bound would only move the tie. A bound near the time would refuse the objections of a client whose clock is fast.

**Test.** `checks/bugs/tests/branches/highest-number-stops-no-branch.py`.

**Cost.** After an act at the very bound, a node with a slower clock refuses acts of that name until it has caught up. A name that already has the highest number stays spoiled, and the bound now refuses all its acts (`name-that-has-the-highest-number-takes-work.py`, open). The next number could pass over such an act. But then a rejection would be saved, and not take back an approval that has that number.
