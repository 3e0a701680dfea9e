# A CRLF file that ends in a carriage return takes appends

Area: Decisions

**Found by** a tester of replicas. The node refused every append, for a credit that its own client had made.

**Cause.** The client added a whole ending after the half, and the node did not take that for the same line.

**Fix.** The client adds only the newline. The node ignores all carriage returns at a line's end, so no series of trims can break a credit.

**Test.** `checks/bugs/tests/decisions/trimmed-crlf-file-takes-appends.py`.

**Cost.** No calls or format. Latency was not measured.
