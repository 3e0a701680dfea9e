# The move of a new file blames no earlier editor

Area: Keys

**Found by** a test of [the fix for files of main](move-on-a-branch-blames-no-earlier-author.md).

**Cause.** A signer chooses its edit's number, so a low one does not prove that the edit came before the move.

**Fix.** The mover's own signature proves it: the edit is in the cut that the move was made at, or the move names it in `after`, directly or not. Such an edit is charged with the path that the file had then. One that the mover had not seen is still charged with the new path.

**Test.** `checks/bugs/tests/keys/move-of-a-new-file-blames-no-earlier-editor.py`.

**Cost.** None.
