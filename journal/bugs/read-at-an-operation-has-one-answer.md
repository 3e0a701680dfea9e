# A read at an operation has all that was acknowledged

Area: Watches and history

**Found by** a tester of history. With `regional` placement, Python's `at(op)` gave another tree a moment later.

**Cause.** The node had yet to hear of another region's older packs.

**Fix.** A read at an operation or a time first gets all that has been acknowledged, as the command line did.

**Test.** `checks/bugs/tests/watches/read-at-an-operation-has-one-answer.py`.

**Cost.** A round trip to each region.

**What is left.** An older pack that is not acknowledged yet, or whose region is cut off, still joins that cut later. A token or a tag never changes.
