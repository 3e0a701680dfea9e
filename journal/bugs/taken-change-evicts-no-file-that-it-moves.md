# A taken change evicts no file that it moves

Area: Decisions

Found by a tester's record of clients under faults. A held change moved one file to a path that another of its files had come to have. Keeping it
landed the rest, and left the moved file at no path.

**Cause.** The two were left to contend for the path, on purpose, since the holder could not be deleted. That splits the change.

**Fix.** The decision is refused until the path is free, as it is for a file that a change brings back.

**Test.** `checks/bugs/tests/decisions/taken-change-evicts-no-file-that-it-moves.py`.

**On the way.** Nothing failed.

**Cost.** The holder must be moved first.
