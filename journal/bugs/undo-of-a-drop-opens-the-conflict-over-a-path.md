# A decision over a path cannot be undone on a branch

Area: Branches and review

**Found by** a test of [another fix](dropped-new-file-is-not-called-landed.md). The undo of a drop was refused, as the path was taken. So was that of a keep or a join.

**Cause.** An undo on a branch lets no file lose its path, unless a settled edit of it comes back. Such a decision settles nothing, and only deletes a file.

**Fix.** A file may wait again if it waited, under the same edit of its name, when the undone work was made. A file that is in the tree goes back to waiting only if that work ousted its rival, so the undo of a plain delete still evicts nobody. The test then showed that the undo and its redo were called held, as their files waited or were ousted. That now counts only for work that changes the file.

**Test.** `undo-of-a-drop-opens-the-conflict-over-a-path.py` and `undo-opens-a-path-conflict-however-it-was-decided.py`, in `checks/bugs/tests/branches`.

**Cost.** The branch's names are laid once more for each such decision.
