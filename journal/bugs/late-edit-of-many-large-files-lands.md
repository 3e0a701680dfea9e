# A late edit of many large files was refused

Area: Branches and review

**Found by** a tester of the fixes to branches. On a node with 2 GiB, an edit of 250 files of 1 MB was refused as too large, if it came three seconds late and the branch had got any other work meanwhile.

**Cause.** To see whether late work displaces newer work, the node laid all of its files at once.

**Fix.** It leaves out each file where the late work only changes lines, and no newer work has an edit.

**Test.** `checks/bugs/tests/branches/late-edit-of-many-large-files-lands.py`.

**Cost.** None. If newer work has edited all those files too, the node's limit on memory still refuses it, and it lands once it is signed again.
