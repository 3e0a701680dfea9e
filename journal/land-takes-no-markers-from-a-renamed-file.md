# A land takes no markers from a renamed file

Area: Working copies

**Found by** a tester of the fixes to merges. A file with a sync's markers got a plain `mv`, and a second `sync --merge` brought its old path back. The land then put the markers in the tree.

**Cause.** Other files were searched for a sync's markers only while the marked file was missing.

**Fix.** They are searched as long as any file is marked, so a copy of a marked file is refused too.

**Test.** [`land-takes-no-markers-from-a-renamed-file.py`](../checks/bugs/tests/copies/land-takes-no-markers-from-a-renamed-file.py).

**Cost.** Until the marked files are landed or discarded, a land reads each changed file once more, and refuses one that has a line just like a sync's first or last marker. Not measured.
