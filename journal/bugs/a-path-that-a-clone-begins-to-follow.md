# A path that a partial clone begins to follow

Area: Working copies

Found by a tester of working copies and Git. A new file outside the part was held, as the tree had that path. No sync brought the tree's file.

**Cause.** A sync asks only what has changed since its cut, and that file was older.

**Fix.** A part of which the copy has seen nothing is listed whole.

**Cost.** One listing for each such part.

**Test.** [`partial-clone-gets-a-newly-followed-path.sh`](../../checks/bugs/tests/copies/partial-clone-gets-a-newly-followed-path.sh).
