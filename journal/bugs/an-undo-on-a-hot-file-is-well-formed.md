# An undo on a hot file is well formed

Area: Large text

**Found by** a tester of replicas. Undoing a decision with 70 contenders in a file of 1 MiB signed a malformed edit.

**Cause.** An operation's edits of one file share a limit on the bytes that they copy, and a copy was counted as 12 bytes.

**Fix.** A draft knows what each copy weighs, and is cut into operations by that. An undo has no text, so it fetches the writers' operations if the limit could be passed.

**Test.** `checks/bugs/tests/large/undo-on-a-hot-file-is-well-formed.py`.

**Cost.** Those fetches. A lone copy of at most 4,096 lines is not weighed, and could pass the limit only in a file of over 64 MiB. Not measured.
