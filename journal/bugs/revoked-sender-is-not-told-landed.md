# A revoked sender is not told that its change has landed

Area: Whole changes

**Found by** a tester of the fixes to backups and claims. A held change was sent again after its key was revoked, and the result was not `held`.

**Cause.** The fix for [sending again](landed-change-can-be-sent-again.md) said `held` only when it was sure.

**Fix.** An outcome that cannot be read is `held`, since it may be, with no read-back.

**Test.** `checks/bugs/tests/whole/revoked-sender-is-not-told-landed.py`.

**Cost.** None.
