# A limited key cannot drop a move into its paths

Area: Keys

Found by a tester of guards. A key limited to `docs` rewrote a file there and dropped the move that had brought it, so the file was back in `ci` with the key's
text.

**Cause.** Only an edit's own path and the file's present path were checked.

**Fix.** For a decision on a file's name, the paths of the edits that could then name the file are checked too: those that it keeps and, for each that it
settles, the edit that it replaced, its rivals, and what it had settled.

**Test.** [`limited-key-cannot-drop-a-move-in.py`](../../checks/bugs/tests/keys/limited-key-cannot-drop-a-move-in.py).

**Cost.** Such a decision reads the file's name track. A limited key cannot settle a move that had a rival outside its paths, unless it settles that too.
