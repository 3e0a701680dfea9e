# A new file gets no access list from above its directory

Area: Working copies

**Found by** a tester of assumptions. A synced file got the default list of the copy's top.

**Cause.** It is written under `.ogv`, and inherited that directory's list and group.

**Fix.** The staging directory passes on no list, and a file gets the user's group unless its own directory gives one.

**Test.** `checks/bugs/tests/copies/new-file-gets-no-access-list-from-above-its-directory.py`.

**Cost.** None.
