# A stale merged file undoes newer work on a branch

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. `decide --file` took back a change of main far from the conflict.

**Cause.** A decision on a branch did not heed how much of the file its author had been shown.

**Fix.** As on main, the file may differ outside the conflict only where nothing has changed since each held author read it.

**Test.** `checks/bugs/tests/branches/stale-merged-file-on-a-branch-undoes-no-newer-work.py`.

**Cost.** Such a merge now needs `--at`.
