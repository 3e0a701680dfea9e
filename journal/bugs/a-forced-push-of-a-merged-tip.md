# A forced push of a merged tip

Area: Git

**Found by** a tester of connectors. `--force` back to a commit that was merged printed `forced update`, and the regretted push stayed on the branch.

**Cause.** The early answer for a merged tip closed only copies of that tip.

**Fix.** It closes all of the key's pushes there, and needs force or a lease for that as any push does.

**Test.** `checks/bugs/tests/git/forced-push-of-a-merged-tip-replaces-the-last-push.py`.
