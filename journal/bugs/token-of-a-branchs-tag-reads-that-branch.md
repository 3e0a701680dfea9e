# The token of a branch's tag reads that branch

Area: Branches and review

**Found by** a reader of the manual. At the token that came with a release line's tag, every interface read main.

**Cause.** A token named only a cut, and the branch is in a label of the tag.

**Fix.** Such a token ends with the branch's name, which counts wherever a tag could stand. To give no token would have broken programs that pass it with `branch`.

**Test.** `checks/bugs/tests/branches/token-of-a-branchs-tag-reads-that-branch.py`.

**Cost.** A list of tags reads their operations.
