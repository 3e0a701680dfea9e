# Git's edit of its dropped file is held with all of that file

Area: Git

Found by a tester of the fixes to working copies and Git. Git's new file lost its path to Ada's, and Git then changed one line. That was held as an
edit which replaced all of Ada's file by the one line.

**Cause.** An earlier fix of clashes drafted the change on a view of Ada's file, with the removals of the dropped change but not its lines.

**Fix.** A file that Git has never had is no base, so Git's version is held as a file again. Where a stretch repeats dropped removals, it has Git's
lines too.

**Test.** `checks/bugs/tests/git/edit-of-a-dropped-file-is-held-whole.sh`.

**On the way.** Nothing failed.

**Cost.** None.
