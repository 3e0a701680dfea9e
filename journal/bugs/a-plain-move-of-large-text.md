# A plain move of large text

Area: Working copies

Found by a tester of working copies and Git. Edited text of over 4 MiB lost its authors in a plain `mv`.

**Cause.** Likeness was measured only up to the size of one edit.

**Fix.** It is measured for every file that has lines.

**Cost.** Such files are read once more when something is missing; not measured.

**Test.** [`mv-of-large-text-keeps-authors.sh`](../../checks/bugs/tests/copies/mv-of-large-text-keeps-authors.sh).
