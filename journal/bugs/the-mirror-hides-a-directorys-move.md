# The mirror hides a directory's move

Area: Git

**Found by** a tester of guards. A reviewer approved a fetched commit that added one file. The merge took another's file out of a protected path.

**Cause.** The branch moved a directory in which main had no file yet, and a Git tree cannot show that.

**Fix.** The commit's message names each such move.

**Test.** `checks/bugs/tests/git/mirror-shows-a-reviewer-a-directorys-move.py`.
