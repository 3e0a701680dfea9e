# A typed merge takes no line from elsewhere

Area: Decisions

**Found by** a tester of clients and connectors. A typed `}` took the one out of a function that the held edit added far below.

**Cause.** Typed lines were matched with held ones by text before the held edit's other hunks were placed.

**Fix.** Those hunks are placed first. In any merged file, each change has the first pick of the lines from its own place.

**Test.** `checks/bugs/tests/decisions/typed-merge-takes-no-line-from-elsewhere.py`.

**Cost.** No calls or format. Latency was not measured.
