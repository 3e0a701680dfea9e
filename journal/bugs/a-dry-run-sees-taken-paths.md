# A dry run sees a taken path and a moved directory

Area: Clients

Found by a tester of working copies. It said `Would land` of changes that were then held.

**Cause.** It checked only the edits of existing files against their own tracks.

**Fix.** It also asks who has each path that the change gives, and whether its directory has moved.

**Test.** `checks/bugs/tests/clients/dry-run-sees-taken-paths.sh`.

**Cost.** A call for each new path and directory, in a dry run. Not measured.
