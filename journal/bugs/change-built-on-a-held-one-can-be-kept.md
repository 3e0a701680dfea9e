# A change that is built on a held one can be kept

Area: Branches and review

**Found by** a tester of clients. A change that was made with `applied_to` had no side in its conflict.

**Cause.** No read fits such a file, so its cut was guessed from its last edit, which was not saved yet.

**Fix.** The file keeps the token of the read that it was made from, [which the work now takes](stale-edit-through-a-new-client-can-be-kept.md). The unsent work is found through `after`.

**Test.** `checks/bugs/tests/branches/change-built-on-a-held-one-can-be-kept.py`.

**Cost.** In Rust, `Parcel::applied_to` has no token, so the cut is still worked out from the file.
