# A condition sees what an upgrade has mended

Area: Working copies

**Found by** a reading of [an earlier fix](copy-gets-the-tree-that-an-upgrade-mended.md). Before its first sync, a copy from a differing replica of 0.4.0 passed `--if-unchanged`.

**Cause.** The condition went by the copy's token, at which the tree now reads otherwise.

**Fix.** While the index has not been compared, such a land first compares the files under its condition with their versions, and is refused for those that differ. To refuse always would stop copies that are right.

**Test.** `checks/bugs/tests/copies/condition-sees-what-an-upgrade-mended.py`.

**Cost.** Until its first sync, each conditional land of an upgraded copy fetches those files.
