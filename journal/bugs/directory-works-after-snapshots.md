# The directory works after snapshots

Area: Backups

**Found by** a tester of the operator's tools. After all machines were put back to before a change of layout, `replace`, `add` and `remove` refused their own directory.

**Cause.** They took only a layout that follows the directory's.

**Fix.** They give the directory's layout to the nodes, unless that would give up packs again. In any other disagreement the error names the way on.

**Test.** `checks/bugs/tests/backups/directory-works-after-snapshots.py`.

**Cost.** None.
