# A revoked push is told of a merge

Area: Git

**Found by** a tester. A push whose key was revoked on the way was told that its branch had been merged.

**Cause.** Every final error after a close was taken for a lost race.

**Fix.** It says so only if a merge has one of the closed works.

**Test.** `checks/bugs/tests/git/push-whose-key-ends-is-not-told-that-it-was-merged.py`.
