# Withheld files follow their directory

Area: Working copies

Found by a tester of working copies and Git. A withheld file landed after a plain `mv` of its directory.

**Cause.** Only the ignore rules were asked where a moved file had been, and a directory that was gone was not checked for hidden inodes.

**Fix.** Once an entry's directory is gone, anything untracked with that entry's name is withheld. A missing directory's hidden inodes are followed
too.

**Cost.** One more scan for each command while such an entry is there, which is until the next sync that brings anything. An unrelated new file of the
same name is withheld in that time, and is listed as skipped.

**Test.** [`withheld-file-stays-out-after-mv.sh`](../../checks/bugs/tests/copies/withheld-file-stays-out-after-mv.sh).
