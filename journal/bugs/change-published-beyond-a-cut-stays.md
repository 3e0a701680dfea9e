# Only a claim's own region takes its publish

Area: Whole changes

**Found by** a tester who recorded clients under faults, and by the simulator once it no longer excused every `Void` after a fault. With `regional` placement, a claim was saved in one region and published in another, just as they were cut apart. The first voided it, and the change left the tree at the heal.

**Cause.** In a cut a region voids its own idle claims, and cannot hear of a `Publish` elsewhere.

**Fix.** A node refuses, retryably, the `Publish` of a claim that another region has saved. A driver whose `Publish` is not confirmed in 4 s looks again, and lists the edits in a new claim, which its present region saves.
Clients of version 0.2 cannot do that, and are not refused. Nor does a region that has no seats refuse one: it [tells the claim's region](publish-abroad-tells-the-claims-region.md).

**Not chosen.** To tell the claim's region first. That could then not void the claim for the whole cut, and its rivals would wait as long.

**Test.** `checks/bugs/tests/whole/change-published-beyond-a-cut-stays.py`.

**Cost.** A change whose region is lost between its two steps lands 4 s later. A slow region's `Publish` is no longer saved by a quicker one.
