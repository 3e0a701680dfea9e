# An export ignores an `eol` that Git ignores

Area: Git

**Found by** a tester of clients. Under `* eol=native`, an export took the CRs out of every file, images too.

**Cause.** Any value of `eol` made a file text, and any value of `text` hid the `eol`.

**Fix.** As in Git, only `lf` and `crlf` count for the first, and `auto` and `input` for the second.

**Test.** `checks/bugs/tests/git/export-ignores-an-eol-that-git-ignores.py`.

**Cost.** None.
