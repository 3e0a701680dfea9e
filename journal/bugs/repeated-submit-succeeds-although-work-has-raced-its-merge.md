# A repeated submit succeeds although work has raced its merge

Area: Clients

A tester of records of requests repeated a Python `submit` whose answer was lost. It failed for good, though the first try had merged.

**Cause.** It looked for a merge of the works that the branch had now, and for that of the unanswered ones only if the branch had none.

**Fix.** It looks for both.

**Test.** [`repeated-submit-succeeds-although-work-has-raced-its-merge.py`](../../checks/bugs/tests/branches/repeated-submit-succeeds-although-work-has-raced-its-merge.py).

**Cost.** None.
