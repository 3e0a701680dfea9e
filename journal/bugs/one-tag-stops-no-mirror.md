# One tag stops no mirror

Area: Git

**Found by** a tester of assumptions about other programs. A name of 300 bytes failed every round.

**Cause.** Git keeps a tag in a file, and the length of a file's name was not checked.

**Fix.** Such a tag is listed under `not_tagged`.

**Test.** `checks/bugs/tests/git/one-tag-stops-no-mirror.py`.

**Cost.** None that was measured.
