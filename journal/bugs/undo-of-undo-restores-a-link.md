# Undoing an undo restores a link

Area: Undo

Found by a tester of undo. A link had crossed an edit, and so had two lines. Undoing the link, and then that undo, left a regular file and said nothing.

**Cause.** An undo makes no link of lines that a link cannot hold. It could not tell that nobody had changed them since.

**Fix.** An undo that changes a file's type spends all of its gaps, in either direction. While that change owns every gap, the type is restored as it was.
Otherwise the result says that it is a regular file.

**Test.** `checks/bugs/tests/undo/undo-of-undo-restores-a-link.py`.

**On the way.** At first any undone edit could own the gaps, and an undo by author then made a link of a line that another had written in between.
The account of lines found that.

**Cost.** An undo from a link to a file contends with any edit of that link.
