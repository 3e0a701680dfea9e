# A secret is no move of its template

Area: Working copies

Found by a tester of working copies and Git. A filled-in `.env` landed as the move of a deleted `example/.env`.

**Cause.** A secret could be the far end of a move by likeness.

**Fix.** It counts as one only with the same bytes. A withheld file never does.

**Cost.** A tracked file of credentials that is moved with a plain `mv` and also changed must be named.

**Test.** [`secret-is-no-move-of-its-template.sh`](../../checks/bugs/tests/copies/secret-is-no-move-of-its-template.sh),
[`keeping.rs`](../../crates/cli/tests/cli/workdir/keeping.rs).
