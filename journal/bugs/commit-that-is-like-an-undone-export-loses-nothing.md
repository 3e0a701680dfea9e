# A commit that is like an undone export

Area: Git

**Found by** a tester of clients. Git added a line and deleted a file, as an unmerged export had once done. People had undone that export's change, so the import left Git's out, with no conflict.

**Cause.** A file that had an export's change was always taken for its squash. A wrong guess is harmless while the tree has that change, and loses Git's once it is taken back.

**Fix.** No guess is made for a file in which some of the export's change has been taken back. It is then held, like a squash without its branch. A commit whose message has the export's token is no guess.

Two narrower rules were rejected: to skip exports that a later export takes back, and to ask for all of an export's files. Both still lose the line if the undo was never exported and the export has one file.

**Cost.** A true squash of undone work, with a new message, now opens a conflict. The crate's test of a squash had such a message, and could not be told from this bug. It now keeps the export's message, with the same assertions.
Where people have put other lines in the place of the exported ones, or beside that place, they count as having gone on from the change, and the guess is still made.

**Test.** [`commit-that-is-like-an-undone-export-loses-nothing.py`](../../checks/bugs/tests/git/commit-that-is-like-an-undone-export-loses-nothing.py), and `a_commit_that_is_only_like_an_undone_export_is_held`.
[`commit-that-is-like-a-replaced-export-loses-nothing.py`](../../checks/bugs/tests/git/commit-that-is-like-a-replaced-export-loses-nothing.py) showed what was left, which [is fixed](a-guess-at-a-squash-only-holds.md).
