# An import and a rescue keep the ends of packs

Area: Backups

**Found by** a tester of the operator's tools, as two bugs. After `bundle import` or `accept-loss`, `decide --file` took a stale merge and removed another's line. And `--at` with an operation or a time gave another moment's tree.

**Cause.** Both commands put up to 1,024 operations of any age in one pack, and a cut can only end with a pack. So an author seemed to have read work that came later, and no cut had the tree of one operation.

**Fix.** A pack ends wherever the original did. That replaces the two earlier rules, for [commits from Git](git-import-after-a-bundle.md) and for moves of directories, which each mended one symptom. Copies that were filled earlier stay as they are.

**On the way.** The first version still sent 1,024 operations in a call. On a busy disk that many packs were not saved before it timed out, and the rescue stopped. A call now has at most 32.

**Test.** [`stale-merge-is-refused-after-a-rescue.py`](../../checks/bugs/tests/backups/stale-merge-is-refused-after-a-rescue.py), [`operation-and-time-name-their-tree-after-an-import.py`](../../checks/bugs/tests/backups/operation-and-time-name-their-tree-after-an-import.py).

**Cost.** Packs are saved one after another, so both commands are far slower on history with small packs, and a rescue keeps the cluster closed for that long. Importing 3,000 packs of one operation each, on a busy machine,
took 1.1, 0.9 and 0.7 s before, and 26.3, 24.2 and 23.6 s with the first version, in turns. `--restore` is not affected.
