# Edits that multiply lines are refused

Area: Crashes and limits

Found by a tester of guards. Twenty tiny edits that each copied a million lines sixteen times made `verify` and a restore run out of memory.

**Cause.** The plain replay spells out each copied line, at 36 bytes, and one operation could copy 16 million.

**Fix.** A new operation may repeat at most 1,048,576 copies. Decisions copy a line once for each block that they keep, which is far less. **This is only part
of a fix.** Many edits that each copy a large file once still take that memory, as do those that are stored already. [A later fix](stored-copies-replay-in-little-memory.md) has mended that.

**Test.** [`backup-with-many-copies-restores.py`](../../checks/bugs/tests/limits/backup-with-many-copies-restores.py).

**Cost.** None for ordinary edits.
