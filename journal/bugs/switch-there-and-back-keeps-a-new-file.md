# A switch loses nothing that a sync would keep

Area: Working copies

**Found by** a tester of working copies. A switch there and back deleted a new file that the branch had too. A switch left a new file behind its directory, and a copy on a branch never heard of an undo on main.

**Cause.** A switch took an equal local change for merged. It skipped the search for new files, and only a copy of main asked what it had lost.

**Fix.** An equal local change is in a switch's way, unless `--merge` is given. The other two steps run on every sync.

**Test.** `checks/bugs/tests/copies/switch-there-and-back-keeps-a-new-file.py`, `checks/bugs/tests/copies/switch-takes-a-new-file-along-with-its-directory.py`, `checks/bugs/tests/copies/author-on-a-branch-is-told-of-an-undo-on-main.py`.

**Cost.** One more query for `sync` and `status` on a branch.
