# A drop names the file that loses its path

Area: Branches and review

**Found by** a tester of the fixes to branches. A branch moved main's `a` to `b` and added another `a`. The drop of the held move pushed that into a conflict, and its result did not say so.

**Cause.** `drop_path` restored main's entry without a look at what was there by then.

**Fix.** The result names that file under `left`. It still waits in a conflict, as two files want one path. A refusal would keep it in the tree, but was not tried.

**Test.** `checks/bugs/tests/branches/drop-of-a-move-of-mains-file-evicts-no-file.py`.

**Cost.** None.
