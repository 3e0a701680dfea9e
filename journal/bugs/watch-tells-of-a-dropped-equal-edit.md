# A watch tells of a dropped equal edit

Area: Watches and history

**Found by.** The history check, run by a tester of the core.

**How it showed.** `watch --mine` said nothing of an edit that was equal to another, if it was held and dropped between two looks. Version 0.2.0 did.

**Cause.** A decision's settlement left out every edit with an applied twin, as a quiet copy. But an equal edit of format 2 waits in a conflict.

**Fix.** Only what the ledger keeps quiet is left out: a decision, or an edit of format 1 with a twin of that format.

**Test.** `watches/watch-tells-of-a-dropped-equal-edit.py`.

**Cost.** None.
