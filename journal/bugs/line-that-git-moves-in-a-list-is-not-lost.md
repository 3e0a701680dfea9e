# A line that Git moves in a list is not lost

Area: Git

**Found by** a tester of Git. Git sorted a list to which someone had appended. The import exited with 0, and the moved line was gone.

**Cause.** Joining a list took Git's side at the old end of the move, which removed the line. At the new end it left the line out, because the tree "had it".

**Fix.** Git's copy of a line is left out only if the tree's copy stays, in every region. That also keeps a line that both sides added in different places from standing twice.

**Test.** [`line-that-git-moves-in-a-list-is-not-lost.py`](../../checks/bugs/tests/git/line-that-git-moves-in-a-list-is-not-lost.py), and `a_joined_list_has_each_line_once_that_neither_side_removed` in `crates/git/src/import/regions.rs`.

**Cost.** None.
