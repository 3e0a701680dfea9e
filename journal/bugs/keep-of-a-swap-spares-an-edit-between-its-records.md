# A keep of a swap spares an edit between its records

Area: Branches and review

**Found by** a tester of the fixes. A branch swapped the first and last of four records, and main edited the third. Keeping the swap took that edit back.

**Cause.** All of a move counts as one change, and a keep took the branch's lines for the whole of it.

**Fix.** The keep is refused if that takes in an edit which meets none of the branch's own changes. It asks for the merged file. Taking only the moved records does not work: the lines above a moved name may be its record as well as those below.

**Test.** `checks/bugs/tests/branches/keep-of-a-swap-spares-an-edit-between-its-records.py`.

**Cost.** Such a conflict needs a merge by hand, or a drop.
