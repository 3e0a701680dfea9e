# A discarded file gets the lines that a decision keeps

Area: Working copies

**Found by** a tester of clients, as a regression. An author merged a held change in their copy, and discarded one of its files. Somebody then kept the change. If the author had edited that file again, a sync left the kept line out, and the next land deleted it.

**Cause.** A sync counts kept lines of recalled edits as lines that the copy has had, so that a merge does not double them. A discard left the file's edits on that record, so the line's absence read as the author's deletion.

**Fix.** That rule is only for files whose changes have not been discarded.

**On the way.** Taking the file's edits off the record looked simpler. The land that replaces the change would then have left that part of it held.

**Test.** [`discarded-file-gets-the-lines-that-are-kept.py`](../../checks/bugs/tests/copies/discarded-file-gets-the-lines-that-are-kept.py).

**Cost.** None.
