# A kept decision names what it drops

Area: Decisions

**Found by** a tester of undo. Keeping a lost merge closed the conflict of an edit that it had left out, in silence.

**Cause.** Keeping reported only the conflict's own contenders.

**Fix.** The subjects of a lost merge are reported too, with the lines that are missing.

**Test.** `checks/bugs/tests/decisions/kept-decision-drops-only-what-it-shows.py`.

**Cost.** No calls or format. Latency was not measured.
