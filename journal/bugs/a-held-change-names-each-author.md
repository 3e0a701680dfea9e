# A held change names each author

Area: Decisions

**Found by** a tester of clusters. After a heal, an edit that was built on a voided change was shown as part of it, under one name.

**Cause.** The report joined all that waited under a held change into one contender.

**Fix.** Only the change's own edits are joined. What is built on them is listed by operation.

**Test.** `checks/bugs/tests/watches/held-change-names-each-author.py`.

**Cost.** No calls or format. Latency was not measured.
