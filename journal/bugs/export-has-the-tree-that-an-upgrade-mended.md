# A Git mirror kept the bytes of a replica that an upgrade had mended

Area: Git

**Found by** a tester of upgrades. Later commits and tags had them too.

**Cause.** An export trusted the `Ogv-Token` of a commit that 0.4.0 had written.

**Fix.** Exports now have `Ogv-Format: 2`. Whoever goes on from one without it reads the whole tree. A mirror first makes a commit for the difference, if there is any, so that later changes keep their own commits and authors. Commits and tags that Git has already stay as they are.

**Test.** `checks/bugs/tests/git/export-has-the-tree-that-an-upgrade-mended.py`

**Cost.** One more trailer, and a whole read by each export until one has added a commit.
