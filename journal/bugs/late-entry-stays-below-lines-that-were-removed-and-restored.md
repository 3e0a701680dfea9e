# Late entry stays below lines that were removed and restored

Area: Decisions

**Found by** a tester of lines. A list entry lands in the wrong place if the sections around it were removed and restored after its author read them.

**Cause.** An entry hangs on the very line that was below it. A restored line is a copy, and a restored block hangs together in one place, so the entry stands above or below all of it.

**Fix.** Before a program's `land` signs an entry between two lines, it reads the list. If the entry's gap is spent, it names the gap where its neighbours are now.

**A limit.** Only reduction can place an entry that is signed already, or that is made beyond a partition, and a new rule there needs a new level. A working copy's land is not mended either: it predicts its file from the gaps that it has synced.
The undo cannot help. Neighbouring lines share a gap, so it cannot give each a hunk of its own, and as entries its lines would contend with nothing and could come back twice.

**Test.** `checks/bugs/tests/decisions/late-entry-stays-below-lines-that-were-removed-and-restored.py`, and `signed-entry-stays-below-lines-that-were-restored.py`, which asks for the entry once, beside those lines.

**Cost.** One read of the whole list for each such land. An entry at either end of a file pays nothing.
