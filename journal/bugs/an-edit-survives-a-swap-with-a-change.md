# An edit survives a swap that also changes a field

Area: Decisions

**Found by** a tester of clients and connectors. A concurrent edit landed in the other record.

**Cause.** The guard for swapped records stopped at the first line that differed.

**Fix.** Where one moved line takes another's place, it covers all the repeated and changed lines around.

**Test.** `checks/bugs/tests/decisions/edit-survives-a-swap-with-a-change.py`.

**Cost.** Such an edit contends with more lines. Not measured.
