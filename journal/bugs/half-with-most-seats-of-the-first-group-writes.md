# The half with most seats of the first group writes

Area: The feed and the layout

**Found by** a tester of the operator's tools. With four regions, the half that had two of the first group's three seats refused edits.

**Cause.** The tie went to the region of the middle seat by name. That is the same only with two regions.

**Fix.** The seats in reach are counted.

**Test.** `feed/half-with-most-seats-of-the-first-group-writes.py`.

**Cost.** None.
