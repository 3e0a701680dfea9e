# A late edit of a list gives way

Area: Whole changes

**Found by** reading what [the hold of late edits](late-edit-gives-way.md) left out. In a file that `.ogvrules` names, an edit that had stalled in a cut displaced a later change to an entry, for good.

**Cause.** Nodes held no late edit of a list, on the ground that every entry is kept anyway. That is true only of insertions.

**Fix.** A late edit of a list is spared only where all that it has displaced are insertions of lines.

**Tests.** `checks/bugs/tests/whole/late-edit-of-a-list-gives-way.py`, and `a_late_edit_of_a_list_gives_way_unless_both_add_entries` in the simulator's `stories/late.rs`.

**Cost.** One read of the displaced operations, when a late edit meets others in a list.
