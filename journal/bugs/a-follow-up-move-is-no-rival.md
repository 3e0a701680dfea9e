# A follow-up move is no rival of Git's

Area: Git

**Found by** a tester of directory moves. A regression: Git's delete or rename of its own new file was held, once that file had followed a directory.

**Cause.** The next import took the follow-up move for a person's rename.

**Fix.** If a follow-up move has last named the file, Git's change is merged as if Git had that path. A new name in the old directory then follows again.

**Test.** [`git-deletes-and-renames-its-file-that-followed-a-move.sh`](../../checks/bugs/tests/git/git-deletes-and-renames-its-file-that-followed-a-move.sh).

**Cost.** One read for each such file.
