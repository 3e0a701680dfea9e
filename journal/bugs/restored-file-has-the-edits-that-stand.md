# A restored file has the edits that stand

Area: Undo

Found by a tester of the fixes to undo. A edited and deleted a file. All of A was undone, that was undone, and then the delete alone. The file came
back without the edit.

**Cause.** One change cannot both edit a file and delete it, so the second undo left the first one's lines in the deleted file.

**Fix.** An undo that brings a file back also takes back the lines of what the undo that deleted it had targeted.

**Test.** `checks/bugs/tests/undo/restored-file-has-the-edits-that-stand.py`.

**On the way.** Editing and deleting in one claim would also cover a file that a decision restores, but a held claim of that shape could not be kept.
That case is still open. At first an undo that only closed a conflict in a deleted file counted too, and undoing an undo then failed to restore the file.

**Cost.** None.
