# The winner of a cut is not voided

Area: Whole changes

**Found by** a tester of the core. After a `regional` heal with a backlog, the changes of both sides were voided.

**Cause.** A node judged at whatever its view had, and a change can seem to lose while only part of its side's work has come.

**Fix.** It judges only once its view has reached a complete `latest`.

**Test.** `checks/bugs/tests/whole/winner-of-a-cut-is-not-voided.py`.

**Cost.** A change stayed split [until every region was back](change-is-whole-while-a-third-region-is-down.md). If each of two changes lost one file to the other, [both were held](one-of-two-rivals-survives-a-heal.md). Both were mended later.

**Since then** [nodes drive every claim](../witnesses.md), and this scene cannot arise. Its test has gone.
