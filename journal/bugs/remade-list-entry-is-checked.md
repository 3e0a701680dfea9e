# A list entry that is made again is checked

Area: Whole changes

**Found by** a tester of the core. An entry was refused as stale, made again from a view that lagged, and displaced work that had landed 6 s before.

**Cause.** The second try said that it had just been checked, although its read could be of any age.

**Fix.** It is checked like any edit. If it is stale again it is held, and a node keeps it.

**Test.** `checks/bugs/tests/whole/remade-list-entry-is-checked.py`.

**Cost.** On a busy list more entries are kept by a node's decision. Not measured.
