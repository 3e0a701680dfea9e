# The pages of a log are the whole log

Area: Watches and history

Found by a tester of history. Pages of a file's log, and of one since a cut, skipped and repeated operations.

**Cause.** A page went on from the stamp of the last, and those two logs are not in order of stamps.

**Fix.** They are walked from the start to the last operation.

**Test.** `checks/bugs/tests/watches/log-pages-skip-and-repeat-nothing.py`.

**On the way.** A tester showed that a cursor which was not in the log then gave nothing. A log in order of stamps goes on from its stamp again, and
the others refuse it (`log-goes-on-after-any-operation.py`).

**Cost.** Such a page costs as much as all before it.
