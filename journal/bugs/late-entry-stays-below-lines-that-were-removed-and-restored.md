# Late entry stays below lines that were removed and restored

Area: Decisions

**Found by** a tester of lines. A list entry lands in the wrong place if the sections around it were removed and restored after its author read them. This is still open.

**Cause.** It has not been confirmed.

**Fix.** None was tried.

**Test.** `checks/bugs/tests/decisions/late-entry-stays-below-lines-that-were-removed-and-restored.py`.
