# A push to the mirror's own branch

Area: Git

**Found by** a tester who went through public reports of Git's bugs. In a clone of a mirror whose main is called `ogv`, `git push` opened a side branch. The next `git pull --rebase` dropped the commit.

**Cause.** The helper knew main only as `main`, so Git moved the tracking reference.

**Fix.** A name is refused if its tracking reference is a commit of main, and it is the mirror's default branch or ogv has never had it. To take it for main would land work by a guess.

**Test.** `checks/bugs/tests/git/push-to-the-mirrors-own-branch-is-not-pulled-away.py`.

**Cost.** Such a clone must push to `HEAD:main`.
