# An entry outlives a round trip through Git

Area: Git

**Found by** a tester of Git, in random round trips. Both sides only appended to a changelog, and an acknowledged entry went, though Git had it too.

**Cause.** Git's merge put two entries in the other order, which the import saw as a move. The rest is [that of any moved line](line-that-git-moves-in-a-list-is-not-lost.md).

**Fix.** The same. The entry goes where Git moved it, after those that were added there since.

**Test.** [`entry-outlives-a-round-trip-through-git.py`](../../checks/bugs/tests/git/entry-outlives-a-round-trip-through-git.py), and `a_joined_list_has_each_line_once_that_neither_side_removed` in `crates/git/src/import/regions.rs`.

**Cost.** None.
