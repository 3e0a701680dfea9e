# A copy has its own line twice, if a drop is reversed

Area: Working copies

**Found by** a tester of the clients. Bob merged his held insertion as `bob ada`. It was dropped, and he synced. The drop was undone and all was kept, as `ada bob`. His next `sync --merge` gave `bob ada bob`, which landed. 0.2.0 does the same.

**Cause.** A sync forgets recalled edits once they are no longer held, even dropped ones that the file still says. When their lines arrive, the merge takes them for someone else's.

**What was tried.** The copy kept dropped edits on record, and a block of their lines counted as shared if the local file had gained that block too. That mended this story.
A tester of the fix then wrote the same text, or only a `}`, elsewhere in the file. The sync left the kept line out, and the land deleted it. A lost line is worse than a doubled one, so the fix was taken out.
Asking for the same place does not work either: in this very story the two are on different sides of Ada's line.

**Fix.** When a sync forgets a dropped edit, it records the lines that are still local changes, each with the line above it, as hashes. A line of that edit which arrives later counts as
shared only if its pair is still in the file. Text that is written afterwards is in no record, so it loses nothing. The record goes when the file is landed or discarded, or the lines have come.
If the user changes the line above meanwhile, the line is there twice again, as it always is in Git and Jujutsu.

**Test.** [`dropped-line-that-comes-back-is-there-once.py`](../../checks/bugs/tests/copies/dropped-line-that-comes-back-is-there-once.py) and [`sync-keeps-a-kept-line-that-the-copy-has-elsewhere.py`](../../checks/bugs/tests/copies/sync-keeps-a-kept-line-that-the-copy-has-elsewhere.py).
