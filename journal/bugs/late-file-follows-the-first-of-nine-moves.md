# A late file follows the first of nine moves

Area: Decisions

**Found by** a tester of lines. A directory was moved away and made anew nine times. A file from before that went to the second move's directory.

**Cause.** The ninth move deletes the first one's note.

**Fix.** If a path has eight notes, and the author has missed the oldest, a program or a working copy finds the notes that those moves deleted, and so on back.

**Test.** `checks/bugs/tests/decisions/late-file-follows-the-first-of-nine-moves.py`.

**Cost.** Such a file reads every move of that path that its author has missed.
