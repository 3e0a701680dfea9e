# A tag and a branch hide each other

Area: Git

**Found by** a tester of guards. A release line called `v1.0` gave its unreviewed code to `git clone --branch v1.0`. A tag called `origin/main` did so to `git reset --hard origin/main`.

**Cause.** A line was not compared with tags, and a tag only with the references that a bare mirror has.

**Fix.** One check serves both. It refuses a name that another reference has, or that starts like a whole name or a remote's. A line also gives way to a tag that is not exported yet.

**Test.** `checks/bugs/tests/git/release-line-hides-no-exported-tag.py`, `checks/bugs/tests/git/exported-tag-hides-no-branch-in-a-clone.py`.

**Cost.** Such names stay out of the mirror. A remote that is called neither `origin` nor `upstream` is not covered.
