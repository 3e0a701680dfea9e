# A change that lands at home in a cut stays

Area: Whole changes

**Found by** a tester who recorded clients under faults. In a `regional` cut a node paused for a second. Its client sent a claim to the other side too, and then landed it at home. The other side's `Void` took it out at the heal.

**Cause.** The driver [listed a claim again](change-that-fails-over-in-a-cut-stays.md) only if the answer had come from another region, and never a second time.

**Fix.** A session counts how often its writes go to another region than the last. In a cut, an attempt is listed again if that count has moved since it was sent.

**Test.** `checks/bugs/tests/whole/change-that-lands-at-home-in-a-cut-stays.py`.

**Mended later.** The simulator found what this left: both regions have a copy of the claim, and the cut begins between the look and the arrival of the `Publish` in the other.
So an attempt that has crossed is now listed again with no cut in sight too, which costs a change that fails over one more attempt. A change that an earlier call has sent elsewhere still is only in a cut, or each stored change would pay that.

**Cost.** One more attempt each time, during a cut.
