# Undo works once old clients are refused

Area: Undo

Found by a tester of the fixes to undo. After `cluster upgrade --old-clients false`, every undo was refused.

**Cause.** An undo now saves its targets in a chunk. Chunks are always of format 1, which that setting refused, for binary files too.

**Fix.** Nodes take chunks whatever the setting.

**Test.** `checks/bugs/tests/undo/undo-works-once-old-clients-are-refused.py`.

**On the way.** The ledger was landed without trying it under that setting.

**Cost.** None.
