# An import does not decide lists again

Area: Backups

**Found by** a tester of the operator's tools. After an import with no fault, the copy's lists had their lines in another order.

**Cause.** Between two batches its nodes saw a conflict without the decision that followed, and made their own.

**Fix.** The packer [marks imported packs](repeated-import-keeps-landed-changes.md). A node leaves a list alone while the last edit of it is imported or restored.

**Test.** `checks/bugs/tests/backups/import-does-not-decide-lists-again.py`.

**Cost.** One call to a holder before each decision on a list. Entries that were held in the backup stay held until the file's next conflict. Not measured.
