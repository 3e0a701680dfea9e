# A merge leaves equal changes open

Area: Decisions

**Found by** a tester of undo. Two authors each raised a counter to 42, and `resolve =lines` closed the conflict.

**Cause.** The merge compared lines by text, so an equal change by both counted once.

**Fix.** Lines are merged by identity, and two equal changes clash.

**Test.** `checks/bugs/tests/decisions/lines-rule-leaves-equal-changes-open.py`.

**Cost.** Such conflicts wait for a person.
