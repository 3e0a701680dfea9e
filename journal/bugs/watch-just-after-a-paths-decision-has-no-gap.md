# A watch just after a path's decision has no gap

Area: Watches and history

**Found by** a tester of clients. A new file was held and dropped between two polls, and no poll told of it.

**Cause.** Such a contest is known only from notices, which are made in the background.

**Fix.** The answer has them made first. It also takes one that was made later, if it tells of the time before the cut.

**Test.** `checks/bugs/tests/watches/watch-just-after-a-paths-decision-has-no-gap.py`.
