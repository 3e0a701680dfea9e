# An import of a copy's backup keeps its tags

Area: Backups

**Found by** a tester of backups. A tag that one copy had imported was unreadable in a second, which imported the first one's backup.

**Cause.** The tag names the original's packs, which that backup lacks. All other packs waited for those, and the tag went ahead of its operations.

**Fix.** A tag whose packs are in no bundle is sent in its turn, which the first import has put just after its operations.

**Test.** `checks/bugs/tests/backups/import-of-a-copys-backup-keeps-its-tags.py`.

**Cost.** None.
