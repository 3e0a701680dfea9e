# A client of 0.4 is told to upgrade

Area: Backups

**Found by** a tester of the upgrade. A client of 0.4.0 was let in, and its undo failed with "the bytes cannot be decoded".

**Cause.** A fix had added a field to a message, and the release still called itself 0.4.

**Fix.** It is 0.5, so the handshake refuses the other release.

**Test.** None in CI, as it takes the binary of 0.4.0. The tester's script was run by hand.

**Cost.** Every client must be upgraded with its cluster.
