# A switch leaves a branch that reuses a moved directory's name

Area: Working copies

**Found by** a tester of backups. `switch` failed with "a read with conflicts or fates is only for main".

**Cause.** For a file that goes away beneath a move's note, a sync asks whether it waits in a conflict with the note. It asked the branch that it was going to.

**Fix.** It asks main, where those conflicts are.

**A wrong guess.** The read of the file's old path was blamed first. That asks for no conflicts.

**Test.** `checks/bugs/tests/copies/switch-leaves-a-branch-that-reuses-a-moved-directorys-name.py`.

**Cost.** None.
