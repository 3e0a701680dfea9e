# `--mine` has a delete or a new file that is in the tree

Area: Decisions

**Found by.** A tester of the core.

**How it showed.** `conflicts --mine` left out a conflict whose contender in the tree was your delete, your new file, or your lines that a held delete had not seen.

**Cause.** The view's filter knew only rivals on the held edit's own track. The client adds the other contenders to a report afterwards.

**Fix.** The filter also asks what hinders the conflict from the file's other track, and who has the path that a held change wants.

**Test.** `decisions/mine-has-a-delete-in-the-tree.py`.

**Cost.** A list by author also looks at each file that has a held name and has ever shared a path. Not measured.

The same tester saw `open_conflicts` at 0 for a file whose path had a listed conflict. That shows when the conflict is another file's: a deleted one that had the path, or a held one that wants it. The count is of the file and the list is of the path, so it was left, and the manual says so.
