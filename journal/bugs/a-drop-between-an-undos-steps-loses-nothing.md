# A drop between an undo's steps loses nothing

Area: Decisions

**Found by** the simulator. Keeping the tree just after an undo had held an edit again left its lines in no file and no conflict.

**Cause.** The decision changed no line, so the undo's second step met nothing.

**Fix.** Keeping the tree, or dropping, spends the gaps around those lines if they still stand.

**Test.** `checks/bugs/tests/decisions/drop-between-an-undos-steps-loses-nothing.py`.

**Cost.** No calls or format. Latency was not measured.
