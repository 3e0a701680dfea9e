# A change of layout succeeded, and left a group that could not write

Area: The feed and the layout

**Found by** testers of the operator's tools. A rebalance seated unmarked leaves in a group that never began, and whole changes stopped everywhere. `cluster outlive machine` succeeded, and the first region still took no write.

**Cause.** Both relied on a node's having been current, which was noted only before its view first served. Neither command asked about the disks.

**Fix.** That is noted whenever every group has been heard. `rebalance`, `retire` and the nodes' own retiring seat only nodes that say they can begin a group. `outlive machine` is no mark any more: it fails, and names the nodes that need one.

**Test.** `checks/bugs/tests/feed/leaves-that-started-before-a-hub-can-be-seated.py` and `outlive-machine-marks-seats-that-started-before-another-group.py`.

**Cost.** Leaves from before 0.6 need `--new-disk` to get seats.
