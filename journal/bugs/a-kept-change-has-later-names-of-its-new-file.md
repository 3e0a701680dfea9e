# A kept change has a later move or delete of its new file

Area: Decisions

**Found by** a tester of the core. About half the time the file was back at its first path.

**Cause.** The first held name was taken, by id.

**Fix.** The end of the chain is. Any other end is reported as dropped.

**Test.** `checks/bugs/tests/decisions/kept-change-has-later-work-on-its-new-file.py`.

**Cost.** No calls or format. Latency was not measured.
