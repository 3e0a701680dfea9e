# Two lines leave the tree after a held undo of a keep

Area: Undo

**Found by** `checks.real_input`, once, with `global` placement and seed 1, on the history of [Click](https://github.com/pallets/click). It reported two of 1,917 required lines as lost.

1. A change that adds lines to two files was held, and then kept.
2. That keep was undone. The undo's removal lost to an edit in one file, while its other operation held the change again.
3. A decision kept the change again. Its lines had never left, so that changed nothing.
4. A decision kept all of the held removal. It left the change's lines in the contested file, and took them out of the other.

**Cause.** Combining a lost undo with the tree spares the lines that were kept meanwhile. But a held change was combined only in its contested files. The others were taken as they were.

**Fix.** Whether those lines stay is now asked once for the whole change. They stay under `--all`, a merge and a tool, and they go from every file if a merged file has none of them.

That alone failed an older test, and so showed a second cause. A decision reads only its own conflict, and so took a change that still waited in another for one that had been kept. It now reads the file's other conflicts.

The first guess was a race between the two deciders. All four orders of that race were right. The same seed also passed when it was run again, as timing decides the story. Playing the log's four steps by hand showed it at once.

**Test.** `crates/client/tests/lines/lost_undos.rs`.

**Cost.** A merge by hand of a held change now fetches its operations if they remove standing lines, as `--all` did.
