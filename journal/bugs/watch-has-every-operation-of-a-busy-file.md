# A watch has every operation of a busy file

Area: Watches and history

Found by a tester of stress. After 1,500 edits to one file, an update had the last 1,024, and not the conflict before them.

**Cause.** The operations came from a list that is cut short, and conflicts were sought by those.

**Fix.** The log of the same stretch fills in the operations. Conflicts come from [comparing the two cuts](watch-has-each-new-conflict.md).

**Test.** `checks/bugs/tests/watches/watch-lists-every-operation.py`.

**Cost.** None beyond that.
