# A later push makes everything anew

Area: Git

**Found by** a tester of connectors. After one more plain push, a colleague's kept delete left the file, her kept move doubled it, a picked entry was merged twice, a sync took back a local delete, and `remake` found no file.

**Cause.** Each push closed the last and signed all of it again, so every file and line got another id.

**Fix.** A push that descends from the last is [further work](../further-pushes.md). A forced one keeps the ids of its entries.

**Test.** `checks/bugs/tests/branches/kept-delete-takes-a-file-that-was-pushed-again.py`, `checks/bugs/tests/branches/kept-move-doubles-no-file-that-was-pushed-again.py`, `checks/bugs/tests/git/picked-entry-is-not-doubled-by-a-later-push.py`, `checks/bugs/tests/copies/sync-keeps-a-local-delete-of-a-file-that-was-pushed-again.py`, `checks/bugs/tests/branches/remake-follows-a-file-that-was-pushed-again.py`, `checks/bugs/tests/git/later-pushes-give-a-branch-gits-tree.py`.

**Cost.** A branch has a work for each push. A line that one push changes and the next changes back gets the pusher as its author, unless the whole file is as it was.
