# A branch at a tag of main was read as main

Area: Branches and review

**Found by** a tester of branches. `--branch work --at nightly` showed main.

**Cause.** A tag chose the tree, whatever had been named.

**Fix.** A client knows whether its user has named its tree. If so, a tag of main gives only the cut, and a tag of another branch is refused.
The branch of a working copy or of an MCP session is not named for one read, and neither is the older end of a log or of a diff with the present, so a tag still gives its own tree there.
A diff between two cuts reads both alike. At first it did not, and a branch then differed from itself at one tag.

**Test.** `checks/bugs/tests/branches/named-branch-is-read-at-any-tag-or-refused.py`.
