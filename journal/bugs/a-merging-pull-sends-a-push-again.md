# A merging pull sends a push again

Area: Git

**Found by** a tester of connectors. Ada undid Bob's push. He pulled with a merge and pushed another file, and the line was back on main. His own revert was dropped by such a pull, and its push succeeded.

**Cause.** The mirror's commit does not descend from the pushed one, so Git merged from too old a base. The helper knew that the commit had landed, and sent the whole difference.

**Fix.** Each new merge is compared, in the files of the landed commits, with a merge from those commits. If it differs, the push is refused with two commands that mend it. The same goes for a branch's or a release line's commit. To refuse every merging pull was simpler, but most are right.

**Test.** `checks/bugs/tests/git/push-after-a-merging-pull-brings-back-nothing-undone.py`, `checks/bugs/tests/git/pushed-revert-is-not-lost-by-a-merging-pull.py`.

**Cost.** A merge is also refused if both sides have changed the same lines of such a file since.
