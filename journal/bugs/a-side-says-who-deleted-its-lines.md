# A side says who deleted its lines

Area: Decisions

**Found by** a tester of the web page. A side was shown as in the tree after a third author had deleted its line, and keeping it gave nothing.

**Cause.** The report named the writers of the lines that stand, and a deletion leaves none.

**Fix.** For an applied side it also names the makers of the gaps in its stretch.

**Test.** `checks/bugs/tests/decisions/keeping-gives-the-side-shown.py`.

**Cost.** No calls or format. Latency was not measured.
