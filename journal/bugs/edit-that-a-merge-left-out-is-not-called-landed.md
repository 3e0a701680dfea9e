# An edit that a merge left out is not called landed

Area: Clients

**Found by** a tester of clients. A merge by hand left the contested line alone and mended a typo elsewhere. The author of the dropped edit was told `held: false`.

**Cause.** Any new line of the decision in that file counted as a merge of the edit.

**What failed.** A line counted only if it was in the place that the edit was for, which was found by following gaps. Three repairs then tried to follow a moved block: [for removals](removal-merged-at-a-moved-place-is-not-called-dropped.md), [for replacements](edit-reworded-at-a-moved-place-is-not-called-dropped.md) and [for insertions](left-out-line-is-called-dropped-beside-equal-neighbours.md). Each guessed what the decider had meant, and the last could not be made right.

**Fix.** All of that is deleted. An edit is taken if the decision has its lines, and dropped if the decision has no changes of its own there. Otherwise the answer is a third one, "merged by hand in OP". It counts as `held`: `None` was weighed, but a program that asks `if held` would then take left-out work for landed.

**On the way.** The first try knew a merge by hand from its edits alone. But a kept removal looks just like one, and so does a merge by words. On a branch, a dropped removal had always been called landed if another side was kept. So a decision now says these things in the label `ogv.treats`. Its first form marked the merges by hand, so a decision of 0.5, which has no label, gave wrong answers. It now marks only what was taken without a line to show for it, and the answer with no mark is vague but true. Most decisions have none.

**Test.** `checks/bugs/tests/clients/edit-that-a-merge-left-out-is-not-called-landed.py`, `checks/bugs/tests/clients/merge-by-hand-is-named-in-every-interface.py`, `checks/bugs/tests/clients/plain-decision-is-not-called-a-merge-by-hand.py`, `checks/bugs/tests/clients/removal-is-called-landed-only-if-it-was-taken.py`.

**Cost.** An edit that a merge has reworded in its place is `held` too, so its author reads the file.
