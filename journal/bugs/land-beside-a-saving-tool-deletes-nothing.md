# A land beside a saving tool deletes nothing

Area: Working copies

**Found by** a tester of working copies. A tool saved a file again and again by a delete and a rename, and a land of another file deleted it.

**Cause.** The second look could fall in the gap of a later save.

**Fix.** A land watches a missing file until its directory has been still for 200 ms, or for that long in all. To refuse whenever the directory changes would have blocked deletes beside a build.

**Test.** `checks/bugs/tests/copies/land-beside-a-saving-tool-deletes-nothing.py`.

**Cost.** A land straight after a delete waits up to 200 ms. A tool that leaves a file missing for longer, with no backup, cannot be told from a delete.
