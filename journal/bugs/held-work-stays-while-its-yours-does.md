# Held work stays while its `.yours` does

Area: Working copies

Found by a tester of the fixes to working copies and Git. A held new file was set aside. An edit of the tree's file at that path then withdrew it.

**Cause.** Any change at the path counted as the merge of what was set aside.

**Fix.** The land is refused until the `.yours` is removed, landed, or equal to the file.

**Cost.** After a merge by hand, the `.yours` must be removed before the land.

**Test.** [`held-file-stays-while-its-yours-is-there.sh`](../../checks/bugs/tests/copies/held-file-stays-while-its-yours-is-there.sh).
