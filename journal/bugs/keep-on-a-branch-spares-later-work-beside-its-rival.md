# A keep on a branch takes back work beside its rival

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. A third author's new line went, and lines that he had removed came back.

**Cause.** All that the file had had since was one diff, in which neighbouring changes are one hunk.

**Fix.** The keep walks back through the file's versions to the change that first met the held edit. It takes the place of that one, and wins over the others only where they overlap. The gaps alone could not tell who had removed which line. The first version took the held edit for its own rival, as that fits the earlier versions, so those are laid without it.

**Test.** `checks/bugs/tests/branches/keep-on-a-branch-spares-later-work-beside-its-rival.py`.

**Cost.** The branch is read once for each change since the rival. Beyond 64, the keep replaces all that the conflict shows, as before.
