# A merge after a decision has a true base

Area: Working copies

Found by a tester who ran the main job under faults. Somebody kept a held land while its author was merging it. The next `sync --merge` showed one
clash with an empty base, so a tool brought back lines that others had removed far away.

**Cause.** [An earlier fix](merging-with-a-decision-on-your-own-lines.md) forced that clash, from the first difference to the last, whenever both
sides had added an equal line.

**Fix.** The sync reads which lines of the new version its recalled edits wrote. They go into the base, and the merge is an
ordinary one.

**Test.** `checks/bugs/tests/copies/merge-after-a-decision-has-a-true-base.sh`.

**On the way.** Finding those lines by text alone would take somebody else's `}` or blank line for the author's.

If the author's merge has the lines in another order than the decision, the author's order is kept. Landing it then writes one of those lines again, under the author's name, as any
reordering by hand does. Taking the decision's order was weighed, but a sync would then undo a local edit in silence.

**Cost.** One read of each such file.
