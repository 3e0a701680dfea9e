# A notice names the merged work that is contested

Area: Watches and history

**Found by** a tester of the fixes for notices. If several of your works on a merged branch changed one file, a `contested` notice can name the wrong one.

**Cause.** The new notices of merged work do not tell a merge's works in one file apart.

**Fix.** Of an author's several works in a merged edit, those are named that write or remove a line in a hunk whose gaps a held edit wants. If none does, all are named.
A first version knew only written lines, and fell back on all works that only remove. A merge does not say who removed a line, so the hunk's lines are read from main as the merge saw it, and looked for in the works' rows.

**Test.** `notice-names-the-merged-work-that-is-contested.py` and `notice-names-the-merged-removal-that-is-contested.py`, in `checks/bugs/tests/watches`.

**Cost.** A read of the held operations and of the file, if there are several such works.
