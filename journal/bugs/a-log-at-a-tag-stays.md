# The log of a directory at a tag stays as it is

Area: Watches and history

Found by a tester of history. It gained the operations of a file that was moved into the directory later.

**Cause.** Whether a file had been within a scope was asked of all its names.

**Fix.** Only those in the cut count.

**Test.** `checks/bugs/tests/watches/log-at-a-tag-stays.py`.

**Cost.** None.
