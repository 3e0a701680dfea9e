# A decision evicts no file

Area: Whole changes

**Found by** the simulator. Keeping an edit of the deleted `conf/main` took someone's landed file `conf` out of the tree.

**Cause.** The driver put up with any lost path once a decision meant one file to wait. And a directory wins over a file, whichever came first, so the restored file could not be made to wait.

**Fix.** Such a decision is refused until that file is moved or deleted. The driver lets a decision cost only its own files their paths, so one that comes late is refused too.

**Test.** [`decision-evicts-no-file.py`](../../checks/bugs/tests/whole/decision-evicts-no-file.py), `crates/client/tests/lines/paths.rs`.

**Cost.** None in calls. The decider must free the path first.
