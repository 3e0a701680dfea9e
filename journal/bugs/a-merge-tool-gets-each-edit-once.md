# A merge tool gets each held edit once

Area: Decisions

**Found by** a tester of clients under faults. A tool was run for each fork of a held block, and doubled the block.

**Cause.** Each fork's side had the block as new.

**Fix.** [Forks are joined](keep-all-leaves-a-deleted-line-out.md), and given to the tool together. If they contend, the tool is refused.

**Test.** `checks/bugs/tests/decisions/merge-tool-gets-each-edit-once.py`.

**Cost.** No calls or format. Latency was not measured.
