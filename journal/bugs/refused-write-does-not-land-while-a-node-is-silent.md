# A refused write does not land while a node is silent

Area: Keys

**Found by** reading [the first fix](refused-write-does-not-land-after-a-renewal.md), and then shown on real nodes. A write was refused for good, as its key had expired, and was made again after the renewal.
One node died, and a paused one then read an earlier try from its socket. It saved that too, and the line was there twice.

**Cause.** A node takes such a write while a silent seat may hold a copy. It could not know that the seat had still answered at the time of the refusal, as nothing recorded a refusal.

**Fix.** A refusal and a taking now meet as a `Void` and a `Publish` do. A node that will refuse for good first tells most seats of every group, and one that will take asks most seats of one.
A seat that has started since the expiry, or has had to forget something since, answers as if it knew of a refusal.

**On the way.** Taking only while a seat has been silent since before the expiry needs no memory, and is as sound. It was not built: a land that was unconfirmed overnight would block its working copy for as long as any node that had failed that night stayed down.

**Test.** [`refused-write-does-not-land-while-a-node-is-silent.py`](../../checks/bugs/tests/keys/refused-write-does-not-land-while-a-node-is-silent.py) and [`refused-write-does-not-land-after-a-restart.py`](../../checks/bugs/tests/keys/refused-write-does-not-land-after-a-restart.py).

**Cost.** One more round of calls for each such refusal or taking, and two new calls between nodes. If one seat has restarted since the expiry and another is down, the write is `not_confirmed` until that is back. Not measured.
