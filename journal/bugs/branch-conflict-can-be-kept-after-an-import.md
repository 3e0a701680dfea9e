# A branch's conflict can be kept after an import

Area: Backups

**Found by** a tester of the operator's tools. Imported work that clashed with main had no sides, and could be neither kept nor picked. So did work that `accept-loss` had saved again.

**Cause.** An edit's sides come from the cut that its author read, which is a set of pack positions. An import gives other positions.

**Fix.** For such work, the client starts from the cut just before the work's pack, and steps back over the changes to its files until its edits fit.

**Not enough.** The cut before the work's pack alone fails for an edit that was stuck from the start. `stale-branch-work-can-be-kept-after-an-import.py` has that.

**Test.** `checks/bugs/tests/backups/branch-conflict-can-be-kept-after-an-import.py`.

**Cost.** A few reads for each change that the author had missed. Past 256 of those, the sides stay unknown.
