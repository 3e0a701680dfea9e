# A copy has its own line twice, if a drop is reversed

Area: Working copies

**Found by** a tester of the clients. **Still open.** Bob merged his held insertion as `bob ada`. It was dropped, and he synced. The drop was undone and all was kept, as `ada bob`. His next `sync --merge` gave `bob ada bob`, which landed. 0.2.0 does the same.

**Cause.** A sync forgets recalled edits once they are no longer held, even dropped ones that the file still says. When their lines arrive, the merge takes them for someone else's.

**What was tried.** The copy kept dropped edits on record, and a block of their lines counted as shared if the local file had gained that block too. That mended this story.
A tester of the fix then wrote the same text, or only a `}`, elsewhere in the file. The sync left the kept line out, and the land deleted it. A lost line is worse than a doubled one, so the fix was taken out.
Asking for the same place does not work either: in this very story the two are on different sides of Ada's line.

**Test.** [`dropped-line-that-comes-back-is-there-once.py`](../checks/bugs/tests/copies/dropped-line-that-comes-back-is-there-once.py), which is expected to fail, and [`sync-keeps-a-kept-line-that-the-copy-has-elsewhere.py`](../checks/bugs/tests/copies/sync-keeps-a-kept-line-that-the-copy-has-elsewhere.py).
