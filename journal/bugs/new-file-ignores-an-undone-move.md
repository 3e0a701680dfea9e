# A new file does not follow a directory move that was undone

Area: Undo

A tester of clients moved `src` to `lib` and undid that. An agent that had listed the tree before then wrote `src/new.py`, and it landed in `lib`, which no longer existed.

The undo moved each file back, but recorded no move of the directory. The undo of one change now does, if it takes all that is in the directory. An undo by author or label still does not.

`checks/bugs/tests/whole/new-file-ignores-an-undone-move.py` shows it. The fix costs the undo one listing for each directory, which was not measured.
