# A new directory spares an edited file

Area: Whole changes

**Found by** a tester of working copies and Git. A file was replaced by a directory. The stale delete was held, and the directory evicted someone's newer edit all the
same.

**Cause.** The check counted a file as leaving its path even when its delete or move was held.

**Fix.** A name edit that is signed to wait frees no path. If the check finds one stale, it runs again with that file staying.

**Test.** `checks/bugs/tests/whole/imported-directory-spares-an-edited-file.sh` and `checks/bugs/tests/whole/each-file-directory-spares-an-edited-file.sh`.

**Cost.** A second check, only when a name edit is stale and the call gives paths.
