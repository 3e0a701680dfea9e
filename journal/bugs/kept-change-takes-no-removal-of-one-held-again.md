# Kept change takes no removal of one held again

Area: Whole changes

**Found by** a tester of lines. Keeping a change landed the removal of the change under it, whose other file stayed held.

**Cause.** An undo's copy of that change was known only by the lines that it adds.

**Fix.** It is also known by the original that it names.

**Test.** `checks/bugs/tests/whole/kept-change-takes-no-removal-of-one-held-again.py`.

**Cost.** A read of the other held changes in the file.
