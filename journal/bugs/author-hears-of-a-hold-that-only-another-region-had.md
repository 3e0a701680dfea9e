# An author does not hear of a hold that only another region had

Area: Watches and history

**Found by** the check of promises. This is still open.

**Cause.** A region makes notices from the order in which it applies packs. As a partition heals, another region can pass through a cut that the author's never has.

**Fix.** Three ways were weighed, and none was built. Applying a healed stream all at once leaves the cut readable by its token. Asking every region for notices makes a watch depend on regions that may be cut off, and they forget notices at a restart. Telling of every edit that some order could hold would mostly tell of holds that nobody saw. The edit is in the tree at every cut of its author's region, so nothing is asked of them.

**Test.** `checks/bugs/tests/watches/author-hears-of-a-hold-that-only-another-region-had.py`.

**Cost.** None.
