# A merge keeps a newer edit beside it

Area: Decisions

**Found by** a reader of the code. A merge of lines 1 and 2 reverted a newer edit of line 3.

**Cause.** The check for a stale merge excused the whole of a hunk that touched the conflict.

**Fix.** It judges each gap. A merge is also refused if contested lines have gone since the look, as the file could bring them back.

**Test.** `checks/bugs/tests/decisions/merge-keeps-a-newer-edit-beside-it.py`.

**Cost.** No calls or format. Latency was not measured.
