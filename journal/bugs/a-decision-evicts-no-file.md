# A decision evicts no file

Area: Whole changes

**Found by** the simulator. Keeping an edit of the deleted `conf/main` took someone's landed file `conf` out of the tree.

**Cause.** The driver put up with any lost path once a decision meant one file to wait. And a directory wins over a file, whichever came first, so the restored file could not be made to wait.

**Fix.** Such a decision is refused until that file is moved or deleted. The driver lets a decision cost only its own files their paths, so one that comes late is refused too.

**Again, for a move.** The refusal knew only restored and new files. In seed 520516155 a decision kept a held move, with no claim, of `hot` to `docs/intro`, and the landed file `docs` left the tree for a `path_taken` conflict.
The driver allowed it, because the client adds an occupant to the draft so as to spare it, and the allowance covers every file of the draft that contends for the path. Now any path that a decision gives beneath a file is refused.
An undo has no such refusal, and its allowance is made in the same way. That was not tested.

**Test.** [`decision-evicts-no-file.py`](../../checks/bugs/tests/whole/decision-evicts-no-file.py), `crates/client/tests/lines/paths.rs`.

**Cost.** None in calls. The decider must free the path first.
