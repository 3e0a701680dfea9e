# An author hears of work that is dropped, undone or deleted

Area: Working copies

**The problem.** A sync took a held change off its author's disk, someone dropped it, and `status` and `sync` said nothing. Nor did they after an undo. And a land in the gap of an editor's save
deleted the file without a word.

**Drops.** Nodes already send `decided`, which does not say which way. The client now reads the outcome of each such change. A new kind of notice would have changed what programs get from a watch.

**Undos.** To a node, an undo is an ordinary edit, so it sends no notice. Walking the log since the last sync costs as much as the repository was busy. So the client reads the index of undos, newest
first, back to its last sync, and looks for its own operations among their targets. With no undo, that is one more call beside those of `sync` and `status`, and none for a land.
MCP's `wait` does the same. A watch does not, as it would pay that for each update: it sees an undo only as a changed file.

**Saves.** Waiting for a missing file to come back would slow every delete, and still be a race. A land skips a missing file whose backup is under a minute old, and looks again just before it signs.
An editor that removes the file with no backup, and takes longer than that look, still has it deleted. The land then names it.

**Tests.** Under `checks/bugs/tests/copies`: `author-is-told-of-a-dropped-change.py`, `author-is-told-of-an-undo.py` and `land-during-an-editors-save-deletes-nothing-in-silence.py`.
