# A key for paths takes no undo off a branch

Area: Keys

**Found by** a tester of the gate. A merge that was built by hand named just another's undo, with no parts. Her undone edit came back, and reached main.

**Cause.** The gate took any subset of the open works as a state, and a share with no parts met no check of paths.

**Fix.** The gate refuses a state that leaves an open work which it settles. A share with no parts needs the right to close its works. To ask for all open works was not chosen, as work may land during a merge.

**Test.** `checks/bugs/tests/keys/key-for-paths-takes-no-undo-off-a-branch.py`.

**Cost.** One more query for a state that settles work outside it.
