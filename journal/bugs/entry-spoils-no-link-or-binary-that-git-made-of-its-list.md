# An entry spoils no link or binary that Git made of its list

Area: Git

**Found by** a tester of Git. A late entry became part of a link's target.

**Cause.** Clients refuse that change of a list, and the import did not.

**Fix.** The import deletes the list and creates a new file, so the entry is held.

**Test.** `checks/bugs/tests/git/entry-spoils-no-link-or-binary-that-git-made-of-its-list.py`.

**Cost.** Such a file's history begins anew.
