# A pick of a delete removes its own file, and no other

Area: Branches and review

**Found by** a tester of the fixes to branches. It deleted another empty file of the same name, or left a file that an earlier pick had made, and said nothing.

**Cause.** A regression of [following moves](pick-follows-a-move-into-a-protected-path.md). A file whose id the branch lacks was looked for only beside its neighbours, and whatever was there counted as it.

**Fix.** The path beside the neighbours counts only if the file is known to be there, or if it is not at its own path and the source does not have the file there as another. Picks of moves go the same way.

**Test.** `checks/bugs/tests/branches/pick-of-a-delete-removes-no-other-file.py` and `checks/bugs/tests/branches/pick-of-a-delete-finds-a-picked-file.py`.

**Cost.** Up to five more reads for such a file.
