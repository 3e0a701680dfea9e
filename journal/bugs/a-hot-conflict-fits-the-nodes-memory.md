# A hot file's conflict fits the node's memory

Area: Crashes and limits

**Found by** a tester of overload and limits. With 3,000 held appends and 8,000 later ones, one HTTP read aborted a node that had 4 GiB.

**Cause.** Each side listed every later writer in its stretch, and all the text there, so the report grew with contenders times later edits.

**Fix.** The first side in a stretch says all of that. The others of a file repeat at most 16 MiB and 20,000 credits between them, and then name one writer each. Leaving
out lines that were only added beside would not bound a stretch whose lines have been rewritten.

**Test.** `checks/bugs/tests/limits/hot-conflict-fits-the-nodes-memory.py`, and `a_conflicts_report_does_not_grow_with_its_contenders_times_later_edits`.

**Cost.** In so crowded a conflict, later sides have no `now`. Not measured.
