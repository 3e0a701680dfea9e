# A keep on a branch removes a third author's line unseen

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. The decider had not run `ogv conflicts`.

**Cause.** A branch's conflict has one contender for all that is in the tree, and only the held ones were counted.

**Fix.** A keep that was shown nothing is refused if that contender is another author than the held edit met. One that was shown no sides is refused if it removes lines of several authors.

**Test.** `checks/bugs/tests/branches/keep-on-a-branch-removes-no-line-that-was-not-shown.py`.

**Cost.** One more read of the conflict, if it was never shown.
