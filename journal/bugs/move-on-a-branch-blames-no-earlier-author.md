# A move on a branch blames no earlier author

Area: Keys

**Found by** a tester of the gate. An agent that may write `docs` edited a file on a branch, and someone else renamed `docs` there. The merge was refused for good.

**Cause.** Each editor of a file was charged with its old and its new path.

**Fix.** An edit of main's file before its last move is charged with the old path, an edit of lines after it with the new, and a creation with the path that it gave. An earlier edit of a file that the branch has created is still charged with the new path: a signer chooses its number, and could otherwise write there after the move.

**Test.** `checks/bugs/tests/keys/move-on-a-branch-blames-no-earlier-author.py`.

**Cost.** Such an edit of a new file stopped the merge, until [a later fix](move-of-a-new-file-blames-no-earlier-editor.md).
