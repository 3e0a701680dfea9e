# An edit of a list's entry is not taken for a new entry

Area: Decisions

A tester of clusters had six agents in three regions append to an `.ogvrules` list and edit its last entries, with no fault. Within seconds some entries were there twice, as they were and as edited.

An edit of an entry that is then held, or of a node's copy of it that loses to another's, is built on a held edit. Its sides are against the file without that entry, so they show only a new line.
A node took it for an insertion, and put it beside the copy that had won.

A node now reads the operation of each held edit that is built on another. One that spends more lines than it puts back stays held, with what is built on it, like any replacement.

`checks/bugs/tests/whole/edited-list-entry-is-not-doubled.py` is the tester's script. `an_edit_of_an_entry_that_a_node_has_kept_is_no_new_entry` shows it with no race.
The fix costs a node one more read in a round that has such edits, which was not measured. The conflict still suggests keeping all, so the edit's author waits two seconds for a node before hearing that it is held.
