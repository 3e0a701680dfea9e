# A saved undo is not reported as too large

Area: Undo

**Found by** a tester of overload and limits. An undo that held 5,000 edits again was saved, and raised `too_large`.

**Cause.** Its read-back did not fit a frame, which failed the save's answer.

**Fix.** [A file's answer is bounded](a-conflict-over-one-frame-can-be-decided.md), and one that is too large fails alone.

**Test.** `checks/bugs/tests/undo/saved-undo-is-not-too-large.py`.

**Cost.** No calls or format. Latency was not measured.
