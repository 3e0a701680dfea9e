# List entries hold no change at a heal

Area: Whole changes

**Found by** a tester of the core. Changes from Python's `land` that shared only a changelog were voided at a heal.

**Cause.** `land` marked entries as loose only by rules that the session happened to have read.

**Fix.** With `regional` placement it reads the rules before it signs a claim that only inserts in some file. Doing so everywhere changed the order of entries, as a loose one that is stale is kept by a node and not made again.

**Test.** `checks/bugs/tests/whole/list-entries-hold-no-change-at-a-heal.py`.

**Cost.** One read for such a change, at most every 2 s in a session.
