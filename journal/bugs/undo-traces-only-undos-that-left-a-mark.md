# An undo traces only the undos that left a mark

Area: Undo

Found by a tester of the fixes to undo, who measured 95 ms for an undo after 900 others in one file.

**Cause.** Every undo of the file since an hour before the target was traced. Their lines pile up in one gap, which costs the square of their number, and the
trace would in the end have been refused.

**Fix.** Only those are traced that the file's view names, or whose targets it names, and so on from those. Three loops over all undos became look-ups.

**Test.** `an_edit_is_undone_after_hundreds_of_undos_beside_it` in `crates/client/tests/lines/undo.rs` shows that the answer holds.

**On the way.** At first it missed the undo of a drop, which only a fate names. The lists of all undos since the target are still read, so the time still grows
with their number: an edit and its undo took 5 ms at first, and about 90 ms after 2,500 others. That is one run in memory, on a crowded machine.

**Cost.** A file may be read once more.
