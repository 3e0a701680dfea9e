# A node that wakes holds an edit that was in time

Area: Whole changes

**Found by** the maintainer, when an older script failed once on a busy machine. It then failed 2 of 16 runs. Edits that had landed during a node's freeze were out of the tree for good.

**Cause.** The node froze between its look for a freeze and its reading of the clock, so its stale pack got a time after the wake. The others' edits then seemed to have been sealed four seconds before that pack.
Their seats said that they had not stood for five seconds, which the node took for "saved only now". So it judged them stalled, and held them.

**Fix.** A pack's time is read before that look. And a pack's writer is always asked whether it had saved the pack by the time that the other was sealed.

**Wrong guesses.** That the other nodes were too starved to notice a late pack: 72 rounds on two cores showed nothing. Then that the stale edits had gone through a hub. Listing the packs of a failed run's bundle showed whose edits the `Hold` named.

**Test.** `checks/bugs/tests/whole/edit-from-a-frozen-node-always-gives-way.py`, which needs the race.

**Cost.** One more call before a node that was out of touch holds an edit.
