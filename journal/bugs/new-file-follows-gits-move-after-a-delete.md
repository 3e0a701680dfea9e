# A new file follows Git's move after a delete

Area: Whole changes

Found by a tester of the fixes to directory moves. Git moved a directory, someone deleted one of the moved files, and a late new file then landed
alone in the old directory.

**Cause.** The view tells Git's move from where the files are. So that one like file makes no move, each deleted file counted against it, even one
that had moved first.

**Fix.** A deleted file votes with its last path.

**Test.** `checks/bugs/tests/whole/new-file-follows-gits-move-after-a-delete.sh`.

**On the way.** Counting only the files that are left was the first rule, and took a shared licence for a move.

**Cost.** None.
