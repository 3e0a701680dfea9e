# A failed condition leaves no conflict

Area: Whole changes

**Found by** a tester of the clients. A change with `if_unchanged` whose answer was lost was sent again by another process, and stayed as a held change.

**Cause.** A node had voided it, and only its first driver would have withdrawn it.

**Fix.** Whoever sends it again withdraws it.

**Test.** `checks/bugs/tests/whole/failed-condition-leaves-no-conflict.py`.

A change that is never sent again [was mended later](dead-clients-failed-condition-leaves-no-conflict.md).

**Cost.** None.
