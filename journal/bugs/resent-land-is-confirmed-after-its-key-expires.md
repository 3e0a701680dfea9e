# An expired key hides a land that was saved

Area: Keys

**Found by** a tester who checked clients' records. A land was saved with no answer, its key expired, and the repeat was refused like one that had saved nothing.

**Cause.** The command cannot connect with that key, so it never comes to the kept land.

**Fix.** The error names that land, and says that it may have been saved. An expired key may not read, so only a renewal can tell more.

**Test.** `checks/bugs/tests/keys/resent-land-is-confirmed-after-its-key-expires.py`.

**Cost.** None.
