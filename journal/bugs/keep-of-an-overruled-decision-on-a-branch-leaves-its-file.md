# Keeping a decision that has lost deletes both files of a path

Area: Branches and review

**Found by** a tester of the fixes to branches. Two decisions kept one file each. A keep of the one that waited left no file.

**Cause.** It was taken as a plain delete, although the file that it spares was gone.

**Fix.** That keep is refused while the spared file is deleted. The hint names the decision to undo.

**Also reported**, with no script: an earlier eviction that is itself stuck still holds a later drop in a conflict.

**Test.** `checks/bugs/tests/branches/keep-of-an-overruled-decision-on-a-branch-leaves-its-file.py`.

**Cost.** Choosing the later decision takes an undo.
