# Two lines leave the tree after a held undo of a keep

Area: Undo

**Found by** `checks.real_input`, once, with `global` placement and seed 1, on the history of [Click](https://github.com/pallets/click). It reported two of 1,917 required lines as lost. This bug is open.

**What the log shows.**

1. A change that adds lines to two files was held, and then kept.
2. That keep was undone. The undo's removal was itself held, while its other operation held the change again.
3. One decision settled the change that was held again.
4. Another dropped the undo's removal in one file, and took it in the other. That removed the two lines.

**Cause.** Not found. It is not known whether 0.4.0 does the same, or whether the check's account is wrong about step 4.

**Test.** None yet.
