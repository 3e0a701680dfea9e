# A rescue splits no change that reuses a path

Area: Backups

**Found by** a tester of the operator's tools. `accept-loss` saved again a change that used a path which a lost move had freed. Half of it ended in the tree.

**Cause.** The rescue looked for split changes only if someone had worked since the loss. But the loss itself changes what a change meets.

**Fix.** It always looks. It holds a change whole if that came after all the others in a conflict and did not allow it, since it cannot have been published so.

**Test.** `checks/bugs/tests/backups/rescue-splits-no-change-that-reuses-a-path.py`.

**Cost.** A rescue lists the open conflicts once more.
