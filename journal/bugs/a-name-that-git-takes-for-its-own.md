# A name that Git takes for `.git`

Area: Git

Found by a tester of limits and guards. An export had a directory named `.git` and a byte that is not UTF-8, and `git fsck` rejected it for good.

**Cause.** Git stops reading a name at such a byte, and ogv's checks did not.

**Fix.** The export refuses it, and checks `.gitmodules` and `.gitattributes` the same way. Which paths a tree may hold is unchanged, since old
history must still replay.

**Cost.** Such a file stops exports until it is renamed.

**Test.** [`export-has-no-name-like-dot-git.py`](../../checks/bugs/tests/git/export-has-no-name-like-dot-git.py).
