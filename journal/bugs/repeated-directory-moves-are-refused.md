# Repeated directory moves are refused

Area: Crashes and limits

Found by a tester of guards. A read-only key pinned a node with a draft that moved one directory 5,000 times.

**Cause.** Each move read its whole directory before the repeat was noticed.

**Fix.** A plan refuses repeated or nested directories, and more than 4,096, before it reads any. An HTTP draft also notices a repeated file as it reads, moves
at most 100,000 files and reads at most 256 MiB. A node builds four slow drafts at once.

**Test.** [`repeated-directory-moves-are-refused.py`](../../checks/bugs/tests/limits/repeated-directory-moves-are-refused.py).

**Cost.** A draft lists the directories that it moves twice. Larger moves need `ogv mv`.
