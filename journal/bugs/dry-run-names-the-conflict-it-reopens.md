# A dry run names the conflict that it would open

Area: Undo

Noticed on the way to other bugs. Only the real undo of a decision listed a conflict.

**Cause.** A dry run looked only at edits that are meant to apply.

**Fix.** The draft notes the id of each conflict that it opens again, worked out from the slot as reduction does. The id of a held change, a delete or a path
depends on the undo's own, so for those it is the id that the conflict had.

**Test.** `checks/bugs/tests/undo/dry-run-names-the-conflict-it-reopens.py`.

**Cost.** None.
