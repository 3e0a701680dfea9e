# An edit survives a swap on a partial read

Area: Decisions

**Found by** a tester of clients and connectors. A concurrent edit landed in the other record.

**Cause.** Only a write of a whole file had the guard for swapped records.

**Fix.** Every replacement has it, within the lines that were read.

**Test.** `checks/bugs/tests/decisions/edit-survives-a-swap-on-a-partial-read.py`.

**Cost.** No calls or format. Latency was not measured.
