# A push closes the last one first

Area: Git

**Found by** a tester of connectors. A second push to a branch was killed, stalled for 2 s, or crossed by another. The branch then had neither it nor the earlier, confirmed push.

**Cause.** The close of the earlier work went first, in a call of its own.

**Fix.** A push [saves its work first](../further-pushes.md), and mostly closes nothing. No merge takes a push together with one that it replaces.

**Test.** `checks/bugs/tests/git/crossed-pushes-leave-the-last-push-on-its-branch.py`, `checks/bugs/tests/git/refused-push-leaves-the-last-push-on-its-branch.py`, `checks/bugs/tests/git/killed-push-leaves-the-last-push-on-its-branch.py`, `checks/bugs/tests/git/pushes-at-once-leave-each-that-succeeded.py`.

**Cost.** A forced push that is killed can leave both on the branch, which waits for the next push.
