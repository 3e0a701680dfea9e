# A later push makes everything anew

Area: Git

**Found by** a tester of connectors. After one more plain push, a colleague's kept delete left the file, her kept move doubled it, a picked entry was merged twice, a sync took back a local delete, and `remake` found no file.

**Cause.** Each push closed the last and signed all of it again, so every file and line got another id.

**Fix.** A push that descends from the last is [further work](../further-pushes.md). A forced one keeps the ids of its entries, and a keep of an edit is refused if its file has been made anew.

**Test.** `checks/bugs/tests/branches/keep-after-a-forced-push-does-what-it-says.py`, `checks/bugs/tests/git/later-push-mends-what-the-last-has-changed.py`, `checks/bugs/tests/branches/kept-delete-takes-a-file-that-was-pushed-again.py`, `checks/bugs/tests/branches/kept-move-doubles-no-file-that-was-pushed-again.py`, `checks/bugs/tests/git/picked-entry-is-not-doubled-by-a-later-push.py`, `checks/bugs/tests/copies/sync-keeps-a-local-delete-of-a-file-that-was-pushed-again.py`, `checks/bugs/tests/branches/remake-follows-a-file-that-was-pushed-again.py`, `checks/bugs/tests/git/later-pushes-give-a-branch-gits-tree.py`.

**Cost.** A branch has a work for each push. A file in which a push reverts a line or mends a conflict keeps its id, but its pushed lines get new ones.
