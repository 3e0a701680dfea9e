# An import brings a person's revocation

Area: Backups

**Found by** a tester of the operator's tools. `bundle import` and the rescue stopped where a person had revoked an agent that never wrote, and left its key in force.

**Cause.** The revocation was judged in one batch with the grant that it revokes, before that was saved.

**Fix.** A batch ends before the revocation of a key that it grants.

**Test.** `checks/bugs/tests/backups/import-brings-a-persons-revocation.py`.

**Cost.** One more call for each such key.
