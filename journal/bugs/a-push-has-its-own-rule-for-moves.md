# A push has its own rule for moves

Area: Git

**Found by** testers of connectors and of public reports. Two unrelated empty files were taken for a move, and others' work went to the wrong package. The move of an only subdirectory left new files behind.

**Cause.** A push paired files by `git diff-tree -M`, and tried only the outermost directory that was gone.

**Fix.** It calls the two functions that a working copy does, `pair_moves` and `directory_moves`.

**Test.** `checks/bugs/tests/git/push-takes-no-unrelated-empty-file-for-a-move.py`, `checks/bugs/tests/git/pushed-move-of-an-only-subdirectory-takes-new-files-along.py`.

**Cost.** A binary or very large file that is both moved and changed is a new file, as in a working copy.
