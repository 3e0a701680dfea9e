# A kept land after a decision

Area: Working copies

Found by a tester of the fixes to working copies and Git. A land that replaces held work was signed and not sent. Somebody kept that work, and the
next command sent the land all the same, which doubled an entry or contested the decision.

**Cause.** [Sending the replacement first](a-replacement-goes-first.md) had lost the check that the withdrawal used to make.

**Fix.** Before it is sent again, a land that was never saved is given up if its earlier attempt has been decided. Its changes are still in the files.

**On the way.** The first version of this check covered only claims.

**Cost.** A few reads when such a land is sent again.

**Test.** [`kept-land-doubles-no-entry.sh`](../../checks/bugs/tests/copies/kept-land-doubles-no-entry.sh),
[`kept-withdrawal-contests-no-decision.sh`](../../checks/bugs/tests/copies/kept-withdrawal-contests-no-decision.sh).
