# HTTP deletes a file of many short lines

Area: Crashes and limits

Found by a tester of the bounds on memory, before their release. A small node refused to draft the move or the delete of a file with 2 million lines.

**Cause.** A draft counted the lines of every file that it had read, though only a write compares them.

**Fix.** It counts them only for a write.

**Test.** [`http-deletes-a-file-of-many-short-lines.py`](../../checks/bugs/tests/limits/http-deletes-a-file-of-many-short-lines.py).

**Cost.** None.
