# A shallow clone takes no imported line's author

Area: Git

**Found by** a tester of clients. A later import from a shallow clone gave old lines to a commit of a merged branch.

**Cause.** The clone had cut that commit from its parents, so it seemed to have written all its files.

**Fix.** Only a first import may bring such a commit. A later one is refused before it saves anything, and says to deepen the clone. To guess its parents would still credit it with the lines of the commits that are missing.

**Test.** `checks/bugs/tests/git/shallow-clone-takes-no-imported-lines-author.py`.

**Cost.** Such a clone must be deepened.
