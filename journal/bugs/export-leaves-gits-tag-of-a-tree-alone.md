# An export leaves Git's tag of a tree alone

Area: Git

**Found by** a tester of assumptions about other programs. Every export with `--tags` failed.

**Cause.** The list of taken names had only the tags of commits.

**Fix.** It has all.

**Test.** `checks/bugs/tests/git/export-leaves-gits-tag-of-a-tree-alone.py`.

**Cost.** None that was measured.
