# An import leaves no Void for later

Area: Backups

**Found by** a tester of claims. With `regional` placement an imported change won one file of a landed change. When that file was next edited, a node voided the change and all that had been built on it since.

**Cause.** Nodes put the `Void` off only while the file's last patch was imported.

**Fix.** A claim is spared for good in a conflict that has imported work which it had not seen. The change stays split, and the conflict shows that. Restored work that it had seen does not spare it.

**Test.** `checks/bugs/tests/whole/import-leaves-no-void-for-later.py`.

**Cost.** Before a `Void`, one call for each unseen pack in the conflict. Not measured.

The command now [holds the imported change whole](import-after-a-loss-splits-a-change.md), so the script also takes that for its scene, and asks the same of what follows.

That no longer reaches this fix. `older-commands-import-leaves-no-void-for-later.py` does, by importing with the command of 0.2. It fails without the fix.
