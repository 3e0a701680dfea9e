# A drop names the file that loses its path

Area: Branches and review

**Found by** a tester of the fixes to branches. A branch moved main's `a` to `b` and added another `a`. The drop of the held move pushed that into a conflict, and its result did not say so.

**Cause.** `drop_path` restored main's entry without a look at what was there by then.

**Fix.** At first the result only named that file under `left`. Now the decision is refused until it is moved or deleted, as [one on main](a-decision-evicts-no-file.md) is. Main's file cannot be made to wait instead, since a file that is where main has it always has its path.
The keep of an edit that had met a delete did the same, and so did a drop whose conflict was listed before the other file came. So every decision on a branch is checked, against the branch as it is by then.

**Test.** `drop-of-a-move-of-mains-file-evicts-no-file.py` and `decision-on-a-branch-evicts-no-newer-file.py`, in `checks/bugs/tests/branches`.

**Cost.** The decider must free the path first.
