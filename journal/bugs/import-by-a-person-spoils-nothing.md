# An import by a person spoils nothing

Area: Backups

**Found by** a tester of the operator's tools. An import with a key that is no admin's never ended, and left a claim to be voided.

**Cause.** It fell back to ordinary admission, which waits for the packs that a `Publish` names. Those are another cluster's.

**Fix.** Such a key is refused before anything is sent.

**Test.** `checks/bugs/tests/backups/import-by-a-person-spoils-nothing.py`.

**Cost.** `bundle import` needs an admin's key.
