# Rebased exports with a rename are no clash

Area: Git

**Found by** a tester of clients. An author's own edit was held against her.

**Cause.** The export's change was looked for under the file's new path, at which its base had nothing.

**Fix.** The export's rename is followed, if Git's commit lacks the old path too. A first try did so only after the commit with the rename, which itself then clashed.

**Test.** `checks/bugs/tests/git/rebased-exports-with-a-rename-are-no-clash.py`.

**Cost.** A search for renames for each export that adds a file which a commit changes.
