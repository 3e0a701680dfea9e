# A merge of an export after a reverted pick

Area: Git

**Found by** a tester of clients. Git picked an export, reverted that, and then merged the export. The import took the revert and passed over the merge, so the work left the tree.

**Cause.** A merge was measured from its export, though the pick had already used that up. Only commits with one parent were checked for a repeat.

**Fix.** `skip_reverted` finds the newest exported version of each file that Git has had since the merge base. If Git no longer has it, the export's change starts at that version, and what the merge brings back is Git's own.
To ask only about the merged export would have missed a pick of an earlier one.

**Cost.** For each merged or squashed export, one diff of each first-parent commit since its base.

**Test.** [`export-that-is-merged-after-a-reverted-pick-comes-in.py`](../../checks/bugs/tests/git/export-that-is-merged-after-a-reverted-pick-comes-in.py), and `a_later_export_brings_back_a_pick_that_git_reverted`.
