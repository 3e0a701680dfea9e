# A kept change takes no half of one that is held again

Area: Whole changes

Found by a tester of the fixes to decisions. Keeping a held change still split the one under it, if that had been decided and was held again by an
undo.

**Cause.** [The refusal](kept-change-takes-no-half-of-the-one-under-it.md) looked only for open edits underneath. The upper change is built on the
settled original, and not on its copy.

**Fix.** It also looks for another held change in the file that would bring that edit's lines. One that only deletes there is not found.

**Test.** `checks/bugs/tests/whole/kept-change-takes-no-half-of-one-held-again.py`.

**On the way.** Nothing failed.

**Cost.** One more read of each file in which a held change is built on a settled edit.
