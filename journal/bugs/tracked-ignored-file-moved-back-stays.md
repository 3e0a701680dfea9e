# A tracked file that a rule hides stays when it is moved back

Area: Working copies

Found by a tester of the fixes to working copies and Git. Such a file was moved away with `ogv mv` and back with `mv`. The next land deleted it.

**Cause.** The old path was looked for only among the new files, which leave out what is ignored or a secret.

**Fix.** It is also looked for on the disk.

**Test.** `checks/bugs/tests/copies/tracked-ignored-file-moved-back-stays.sh`.

**On the way.** Nothing failed.

**Cost.** One look at the disk for each moved file that is missing.
