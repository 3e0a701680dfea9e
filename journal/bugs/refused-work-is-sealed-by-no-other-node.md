# A refused write was sealed just afterwards, or saved by a retired group

Area: The feed and the layout

**Found by** reading [an earlier fix](refused-work-never-turns-up-later.md). A resent write got "nothing is saved". Its first copy was waiting behind a slow sync on another node, or was on a crashed seat whose group had been retired since. Both then showed on real processes.

**Cause.** A seat was asked only about the packs that it had sealed. Seats of retired groups were not asked.

**Fix.** The question names the operations. From then on the seat seals no copy of them that was checked too early to know the reason for the refusal. It answers `unavailable`, so that the copy is checked again. A leaf says how old its check is when it hands an operation over.

Retired groups are asked too, unless one of their holders knows that they are closed.

To bar the operation for good was simpler. But a write that was forbidden may rightly be sent again once its rule is gone.

**Test.** `checks/bugs/tests/branches/refused-work-is-not-sealed-by-a-slow-node.py` and `refused-work-turns-up-from-no-retired-group.py`.

**Cost.** The same operation is not sealed for 750 ms after such a refusal. Retiring a dead seat's group no longer ends the `not_confirmed` of a write that it may hold: start or replace that node. An operation that is handed over has one more byte.
