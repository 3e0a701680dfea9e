# Git's edit of dropped lines spares another's equal ones

Area: Git

Found by a tester of the fixes to working copies and Git. Git's function was dropped, and Git then changed its body. The edit was held against Ada's
function, whose body had the same text.

**Cause.** An earlier fix of clashes matched Git's lines to the present ones by text alone.

**Fix.** Only lines that came from Git, or that an export gave it, can match.

**Test.** `checks/bugs/tests/git/edit-of-dropped-lines-spares-equal-ones.sh`.

**On the way.** Nothing failed.

**Cost.** None.
