# An undo by path follows a file that has moved since

Area: Undo

Found by a tester of undo. A change was undone for the paths that it had named. A file that had moved since was skipped in silence.

**Cause.** Only a file's last path was compared.

**Fix.** So is each path that it has had since the earliest target.

**Test.** `checks/bugs/tests/undo/path-undo-follows-a-moved-file.py`.

**On the way.** Nothing failed.

**Cost.** For files outside the paths that have been renamed since, one fetch of operations for each rename. The time was not measured.
