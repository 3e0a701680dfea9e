# A paused wide change displaces nothing

Area: Whole changes

**Found by** a tester of clusters. A change to 70 files was paused during its look, and published on that verdict 11 s later.

**Cause.** A wide change never looked twice, since its trial always takes long.

**Fix.** It looks again if its [lease](late-void-spares-a-landed-change.md) has lapsed, which tells a pause from a long trial.

**Test.** `checks/bugs/tests/whole/paused-wide-change-displaces-nothing.py`.

**Cost.** One more trial after a pause.
