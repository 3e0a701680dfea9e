# A pick takes an edit that was sent twice

Area: Clients

A tester of known issues found that `pick` said "has changed no file" of a third of the edits that were posted to two nodes.

**Cause.** It compared the cuts around the copy of least height, and the cut before that could have the other copy.

**Fix.** As for [the log](log-lists-a-resent-edit-before-those-built-on-it.md): the first copy is the first in the log.

**Test.** [`pick-takes-an-edit-that-was-sent-twice.py`](../../checks/bugs/tests/branches/pick-takes-an-edit-that-was-sent-twice.py).

**Cost.** None.
