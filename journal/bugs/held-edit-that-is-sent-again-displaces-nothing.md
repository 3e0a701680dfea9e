# A held edit that is sent again displaces nothing

Area: Clients

A tester of records of requests posted a stale edit to two replica groups. A region that had only the second copy showed it in place of landed work.

**Cause.** A node that found the edit saved already gave it no `Hold`, and stored it in a pack that need not rest on the first copy's.

**Fix.** The view that has the edit names its cut, and the repeat rests on that. So no cut has the repeat without the first copy and its `Hold`. The same goes for staged parts.

**Test.** [`held-edit-that-is-sent-again-displaces-nothing.py`](../../checks/bugs/tests/whole/held-edit-that-is-sent-again-displaces-nothing.py).

**Cost.** A repeat waits for its node to reach that cut. It is still stored, so that its children in the same call need no other way.
