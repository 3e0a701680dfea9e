# A file stays gone while one of its undos stands

Area: Undo

Found by the account of lines, once it checked lines that return. Two undos took back a new file. Undoing the first brought it back. Also, a delete could not be
undone after an undo by author had taken back both its undo and its redo.

**Cause.** An undo that had no need to change a file's name was not counted for that name.

**Fix.** It counts where another undo had done its work, and where its targets are undos. The lines of undos that found the file deleted are taken back when it
returns.

**Test.** `a_file_that_two_undos_took_back_stays_gone_while_one_stands` in `crates/client/tests/lines/undo.rs`, and
`a_delete_is_undone_after_undos_that_cancel_out`.

**On the way.** The undo that restored the file then held those lines out on its own account, even once the first undo was taken back. They are now
counted as the first one's. The list does not say which targets were taken over, so an undo that also chose them itself is treated alike.

**Cost.** None.
