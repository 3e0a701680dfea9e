# A publish abroad tells the claim's region

Area: Whole changes

**Found by** the simulator. With `regional` placement, a change was published in another region than its claim's, just before a cut. The claim's region voided it.

**Cause.** [Such a `Publish` is refused](change-published-beyond-a-cut-stays.md), but not if the change has a condition, or the node's region has no seats. The node then told any one group that it was publishing, which may be beyond the cut.

**Fix.** In those two cases it tells the claim's group.

**Test.** The simulator's check Lasting, which met it twice in 5,500 `regional` runs. No story stages it.

**Cost.** That call goes to another region. If the cut follows it at once, the claim stays pending there for longer.
