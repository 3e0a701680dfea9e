# A splice beside a replace hits its own record

Area: Decisions

**Found by** a tester of replicas. The splice changed a record that the replace had added.

**Cause.** A `replace` was applied to the text, and the whole was then diffed again. That diff slid over like lines.

**Fix.** [Hunks stay within what was quoted](a-replace-beside-a-splice-keeps-the-order.md).

**Test.** `checks/bugs/tests/decisions/splice-beside-replace-hits-its-record.py`.

**Cost.** No calls or format. Latency was not measured.
