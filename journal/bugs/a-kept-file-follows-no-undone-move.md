# A kept file follows no move that was undone

Area: Whole changes

**Found by** a tester of directory moves. A held new file that was kept after its directory's move was undone went to the directory that was gone.

**Cause.** The path on offer was worked out at the cut that was last shown, and the decision never looked for later moves.

**Fix.** A decision that offers such a path says which cut it has seen, so a later move of that directory is noticed like any other.

**Test.** [`kept-file-ignores-a-move-that-was-undone.sh`](../../checks/bugs/tests/whole/kept-file-ignores-a-move-that-was-undone.sh).

**Cost.** A few more calls for such a decision. Not measured.
