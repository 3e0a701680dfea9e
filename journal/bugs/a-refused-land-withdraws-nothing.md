# A refused land withdraws nothing

Area: Working copies

Found by a tester of working copies and Git. A land that the nodes refused had already withdrawn the held edit that it was to replace. The next sync
then undid a deletion.

**Cause.** The withdrawal was sent first.

**Fix.** It follows the replacement, and is not saved without it: see [a replacement goes first](a-replacement-goes-first.md).

**Cost.** None of its own.

**Test.** [`refused-land-keeps-the-held-edit.sh`](../../checks/bugs/tests/copies/refused-land-keeps-the-held-edit.sh).
