# The smaller of two regions can be replaced

Area: The feed and the layout

**Found by** a tester of the fixes to the cluster. With `regional` placement on 3 and 6 machines, losing the three blocked every change of layout.

**Cause.** Since [a quorum counts regions](large-region-can-be-replaced.md), a tie went to the first listed, whatever its size.

**Fix.** A tie goes to the region with the most groups, and only then to the first. That depends on the layout alone, so any two quorums still meet.

**Test.** `checks/bugs/tests/feed/smaller-of-two-regions-can-be-replaced.py`.

**Cost.** Losing the larger of two regions takes `--force`, as in 0.2.0.
