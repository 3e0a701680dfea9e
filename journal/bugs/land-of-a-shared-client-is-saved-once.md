# A land of a shared client is saved once

Area: Clients

**Found by** a tester who checked a record against the promises. With `regional` placement, threads that shared a client, and nodes that paused for a moment, one `land` was saved as two operations, with no error. 0.2.0 does it too.

**Cause.** A node's word that an edit is stale is passed on only if no other copy has been sent. But that was asked before the call waited to see that the node had the session's newest packs.
The hedge could send a second copy in that wait, which was saved as held. The caller still heard "stale", and signed the edit anew.

**Fix.** The copies are counted again after the wait. If there is a new one, the answer is a doubt, and the same operation is sent again.

**Test.** [`land-of-a-shared-client-is-saved-once.py`](../../checks/bugs/tests/clients/land-of-a-shared-client-is-saved-once.py). It needs the race, so it can pass without the fix, and did in two of three runs.
In all, 7 of about 26,000 calls were saved twice before, and 0 of 47,000 after.

**Cost.** Such an edit is held, where it would have been made again. Not measured.
