# An export replaces no other file

Area: Backups

**Found by** a tester of backups. `bundle export ada.key` replaced a key.

**Cause.** A file that did not start as a bundle passed for a damaged backup, with nothing to keep.

**Fix.** It is refused without `--force`, unless it is empty.

**Test.** `checks/bugs/tests/backups/export-replaces-no-other-file.py`.

**Cost.** A backup whose first eight bytes are damaged needs `--force` too.
