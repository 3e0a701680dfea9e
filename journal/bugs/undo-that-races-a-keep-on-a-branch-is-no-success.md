# A drop that races a keep is called landed

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. The edit was in the tree all the same. So it was after an undo that raced a keep.

**Cause.** Any number of works may give up one edit.

**Fix.** A node refuses a work that gives up an edit which unseen work has given up too, unless both only drop it.

**If two nodes take the two** before either has heard of the other, laying makes the drop stuck (`drop-in-a-cut-off-region-meets-a-keep-on-its-branch.py`). A stuck edit still settles, and a drop changes no line, so no stored tag changes. Its side is the reverse of the keep, as the keeper had the file.
The works' numbers cannot show the race, as each side counts on by itself. The two standing together is proof enough, since an undo that has seen a keep gives that up too.

**Wrong guess.** That a new rule of laying must change trees, and that a stuck drop has no side to show. To give each drop an empty hunk would have needed no rule, but the drop would then conflict with main's later edits.

**Test.** `checks/bugs/tests/branches/undo-that-races-a-keep-on-a-branch-is-no-success.py`.

**Cost.** The node reads the branch for a decision that has missed other work.
