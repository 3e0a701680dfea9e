# A read at an operation has all that was acknowledged

Area: Watches and history

**Found by** a tester of history. With `regional` placement, Python's `at(op)` gave another tree a moment later.

**Cause.** The node had yet to hear of another region's older packs.

**Fix.** A read at an operation or a time first gets all that has been acknowledged, as the command line did.

**Test.** `checks/bugs/tests/watches/read-at-an-operation-has-one-answer.py`.

**Cost.** A round trip to each region.

**What is left.** An older pack that is not acknowledged yet, or whose region is cut off, still joins that cut later. A token or a tag never changes.
`watches/read-at-an-operation-gains-no-stalled-pack.py` checks that each answer has a token which gives its tree for good.

No fix keeps the other promises. Both sides of a `regional` partition land an operation, and read at it. After the heal the log lists one of the two first, and the state at the second must have all that is listed before it.
So that state has grown. To read only what an operation rests on would be stable, but the trees along the log would then lose work and get it back, which misleads `bisect`.
With `global` placement a stalled pack could be listed by when it was saved. But no pack records that, and each node learns of it at another time, so their logs would differ.
