# An exported tag does not hide the mirror's branch

Area: Git

**Found by** a tester of users' reports. The manual's push became ambiguous.

**Cause.** A name was checked only against Git's tags.

**Fix.** Such a tag is listed under `not_tagged`.

**Test.** `checks/bugs/tests/git/exported-tag-does-not-shadow-the-mirrors-branch.py`.

**Cost.** None that was measured.
