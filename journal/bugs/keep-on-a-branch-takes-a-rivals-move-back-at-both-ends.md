# A keep on a branch loses a moved line

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. The rival had only moved it into the contested place. A block that it had moved away was there twice.

**Cause.** The three-way merge knew nothing of moves.

**Fix.** A line that each version has once, and the merge does not, shows a move of which one end was taken back. The other end is then taken back too, unless it has other changes. In that case the result names the line. Main's code for this needs its contenders, which a branch lacks.

**Test.** `checks/bugs/tests/branches/keep-on-a-branch-takes-a-rivals-move-back-at-both-ends.py`.

**Cost.** A line whose text the file has twice is not followed.
