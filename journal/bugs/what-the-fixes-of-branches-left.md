# What the fixes of decisions on branches left

Area: Branches and review

**Found by** a tester of those fixes, who played random keeps on main and on a branch, with the builds before and after. The first two were ended by [the count of lines](../counting-a-decisions-lines.md) and the sparing of new lines. The third is still open.

- On a branch, 22 keeps lost or added a word that neither main nor the earlier build did. Nearly all had moved lines. One cause has been mended since, and the keeps were not played again.
- On main, in both builds, a keep removed a third author's line between two adjacent rewrites.
- A decision over a path that is itself held also holds a later drop. The earlier build did not.

**Cause.** Not traced. A branch has its own planner for keeps, which has only part of main's handling of moved lines.

**Fix.** None was tried. We kept the fixes, since the bugs that they end lose work in plainer use.

**Test.** None.

**Cost.** None.
