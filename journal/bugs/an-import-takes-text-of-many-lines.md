# An import takes text of many lines

Area: Large text

**Found by** a tester of overload and limits. `git import` stopped for good at a commit that added 600,000 lines.

**Cause.** Only text of over 4 MiB could fall back to a blob.

**Fix.** An edit [writes more lines](text-of-many-lines-is-searched.md), and the import and the draft ask one function whether text outgrows it.

**Test.** `checks/bugs/tests/large/git-import-takes-text-of-many-lines.py`.

**Cost.** No calls or format. Latency was not measured.
