# A side that is kept again has its lines

Area: Decisions

**Found by** a tester of undo. Keep, undo and keep again gave another file, for some orders of ids.

**Cause.** The undone decision is still a contender in the tree, and was taken for the rival.

**Fix.** All rivals in a stretch are considered, and it is compared with those whose lines stand. A shared line that any of them removed comes back.

**Test.** `checks/bugs/tests/decisions/side-kept-again-has-its-lines.py`.

**Cost.** No calls or format. Latency was not measured.
