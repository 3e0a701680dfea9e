# A new file follows a directory that Git has moved

Area: Git

**Found by** a tester of working copies. A new file stayed behind in a directory that an imported commit had moved.

**Cause.** An import makes no claim, and only claims record moves.

**Fix.** A node now works such a move out from the files: all that were in the directory have left it, an import has named them, and most are under one new directory. People's files that are in the directory at the import are moved after it. Moves of single files by others do not count, or taking the last job from `todo/` would move the queue.

**Test.** [`new-file-follows-gits-move.sh`](../../checks/bugs/tests/whole/new-file-follows-gits-move.sh), and `many-new-files-follow-gits-move.sh` beside it.

**Cost.** A node looks at a neighbour for each directory with a new path. The trial of a wide claim now always works out its paths, where it had skipped that if no claim had moved a directory. Not measured.
