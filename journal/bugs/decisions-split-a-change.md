# Three decisions that split a change

Area: Whole changes

**Found by** a tester of the core, two of them under load. Each left a change in the tree in some of its files only.

**Cause.** (1) A change that was dropped while its `remake` ran came back with only the remade files, and could be kept so. (2) `--all` on the held undo of a keep spared the lines that had been decided again, but not their new files.
(3) The drop of a held redo counted on that one's lines, so a later undo left them and deleted the new file.

**Fix.** The first two are refused. The drop of a redo counts on no line.

**Test.** In `whole/`: `change-that-is-dropped-while-it-is-remade-is-not-kept-in-part.py`, `keeping-all-of-a-held-undo-splits-no-change-that-added-a-file.py` and `undo-of-a-keep-is-whole-after-a-dropped-redo.py`.

**Cost.** The remade files of the first still wait in a conflict, until someone drops them.
