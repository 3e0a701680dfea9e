# A stalled publish gives way

Area: Whole changes

**Found by** reading what [the hold of late edits](late-edit-gives-way.md) left out. A `Publish` was sealed just as its replica group lost its majority. Edits of the same lines landed through other groups. When the group came back, the change pushed them out for good.

**Cause.** As a rule a node voids the idle claim within seconds, and the late `Publish` does nothing. But a `Void` needs word of every group.

**Fix.** A node voids a claim whose `Publish` has come late, if that has displaced work which had stood for 1.5 s, and which its trial had not seen. It first asks the pack's writer whether the pack was saved before that.
If so, the change landed first and only the news is late, so it stays.

**Tried first.** While a group was unheard, the check held each edit that a pending claim from before would displace. That displaces nothing even for a moment, but it makes a claim a lock for as long as the group is down.
`paused-wide-change-displaces-nothing.py` showed an ordinary edit being held, and it was taken out.

**Test.** `a_publish_that_is_saved_late_gives_way_to_an_edit_that_has_landed_meanwhile`, in the simulator's `stories/late.rs`.

**What is left.** The change is in the tree until the `Void` is saved, [as a late edit is](late-edit-gives-way.md). If its writer has restarted, it is taken to have stalled.

**Cost.** One new call between nodes. Not measured.
