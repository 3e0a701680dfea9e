# An unsent move excuses only itself

Area: Whole changes

**Found by** a tester of directory moves. A regression: after a client had signed a move and never sent it, its new files there missed everybody's moves.

**Cause.** `ogv.stays` named the directory, whichever way that went.

**Fix.** For an unsent move it names the directory together with its destination.

**Test.** [`unsent-move-excuses-no-new-file.py`](../../checks/bugs/tests/whole/unsent-move-excuses-no-new-file.py).

**Cost.** Such a file is now claimed, like any other that is signed ahead. An older client that decides it does not know the new mark, and offers the moved path.
