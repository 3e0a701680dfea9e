# A tracked `.env` that moves with its directory

Area: Working copies

Found by a tester of the fixes to working copies and Git. A tracked `.env.development` was edited and moved with its directory. The land skipped it,
and deleted the old one.

**Cause.** [Such a pair is no move](a-secret-is-no-move.md), so its delete landed alone.

**Fix.** If its directory went the same way, neither end lands until the new path is named. Landing the move would also let a template's directory
carry a filled-in copy into history.

**Cost.** None that is known; not measured.

**Test.** [`moved-tracked-secret-is-not-deleted.sh`](../../checks/bugs/tests/copies/moved-tracked-secret-is-not-deleted.sh).
