# Nobody approves her own restored file

Area: Branches and review

**Found by** a tester of the gate. A person's agent undid the reviewed delete of her file, and her own approval merged that.

**Cause.** Only credits were searched for her lines, and a restore has none.

**Fix.** The sponsors of each author are always candidates, and the writers of the lines that a rule's paths gain are read from the laid files.

**Test.** `checks/bugs/tests/branches/nobody-approves-her-own-restored-file.py`.

**Cost.** An agent's branch is sent with its sponsors' grants.
