# A notice names the merged work that is contested

Area: Watches and history

**Found by** a tester of the fixes for notices. If several of your works on a merged branch changed one file, a `contested` notice can name the wrong one.

**Cause.** The new notices of merged work do not tell a merge's works in one file apart.

**Fix.** Of an author's several works in a merged edit, those are named whose hunks spend a gap that a held edit wants. Failing that, those are named that only remove lines, or else all.

**Test.** `checks/bugs/tests/watches/notice-names-the-merged-work-that-is-contested.py`.

**Cost.** A read of the held operations, if there are several such works.
