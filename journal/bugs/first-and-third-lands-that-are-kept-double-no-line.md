# First and third lands that are kept double no line

Area: Working copies

**Found by** a tester of lines. A copy's first and third held lands were kept, and their line was doubled.

**Cause.** A land names only the one that it replaces.

**Fix.** A decision follows those names to the end.

**Wrong guess.** To carry the whole chain in the label. That has a size limit, and would not help lands that are stored already.

**Test.** `checks/bugs/tests/copies/first-and-third-lands-that-are-kept-double-no-line.py`.

**Cost.** Two reads for each earlier land.
