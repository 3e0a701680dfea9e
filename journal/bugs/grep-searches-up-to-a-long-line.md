# `grep` searches up to a very long line

Area: Watches and history

Found by a tester of history. A match two lines above a line of 1 MiB was left out.

**Cause.** The whole slice that had the long line was given up.

**Fix.** The slice ends before that line.

**Test.** `checks/bugs/tests/watches/grep-finds-lines-before-a-long-one.py`.

**Cost.** None.
