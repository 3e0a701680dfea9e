# An export passes an empty directory of references

Area: Git

**Found by** a tester of the fixes to Git. Every export failed.

**Cause.** The transaction of `gix` had removed such a directory, and the code that replaced it did not.

**Fix.** It does, for the reflog too.

**Test.** `checks/bugs/tests/git/export-passes-an-empty-directory-of-references.py`.

**Cost.** None that was measured.
