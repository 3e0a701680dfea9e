# A move that is taken back

Area: Working copies

Found by a tester of working copies and Git. After `ogv mv a b; mv b a`, a copy with no changes could not sync that file.

**Cause.** `status` hid the change, and the index kept the move.

**Fix.** A scan that finds a moved file back at its old path forgets the move.

**Cost.** None that is known; not measured.

**Test.** [`copy-syncs-after-a-move-is-taken-back.sh`](../../checks/bugs/tests/copies/copy-syncs-after-a-move-is-taken-back.sh).
