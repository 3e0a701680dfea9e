# A land takes markers from a renamed file

Area: Working copies

**Found by** a tester of the fixes to merges. A file with a sync's markers got a plain `mv`, and a second `sync --merge` brought its old path back. The land then put the markers in the tree.

**Cause.** Other files are searched for a sync's markers only while the marked file is missing.

**What was tried.** They were searched as long as any file was marked. But a file whose clash was settled for the other side stays marked, as it has nothing to land.
A tester of that fix found the copy then refusing any file with example markers, for good, so it was taken out.

**Fix.** If a marked file is missing when a sync or a discard replaces or forgets it, its markers count as lost, until a land of everything finds none. A file that has no more markers than it had
before is never held back by lost ones.

**Test.** [`land-takes-no-markers-from-a-renamed-file.py`](../../checks/bugs/tests/copies/land-takes-no-markers-from-a-renamed-file.py) and [`example-markers-land-after-a-settled-clash.py`](../../checks/bugs/tests/copies/example-markers-land-after-a-settled-clash.py).
