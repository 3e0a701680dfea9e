# A late edit gives way after a restart

Area: Whole changes

**Found by** a reader of the manual. An edit stalled in a partition, and another landed on its line. All nodes restarted before the first was saved, and it then displaced the second for good.

**Cause.** Only the nodes' memory said that the second had stood while the first was not saved.

**Fix.** Each node keeps two of its recent cuts in the file `stood`, and starts from those. A restart is then [an outage](late-edit-gives-way-after-an-outage.md).

To judge by the packs' times needs no file. It was not chosen, as a time says when a pack was sealed and not when it was saved, and a rebuilt view would judge all of history again.

**Test.** `checks/bugs/tests/whole/late-edit-gives-way-after-a-restart.py`.

**Cost.** Each node replaces one small file a second while work lands.

That left [two cases](late-edit-gives-way-after-a-restart-in-a-busy-file.md).
