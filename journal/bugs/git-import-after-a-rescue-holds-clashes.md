# A Git import after a rescue holds clashes

Area: Backups

**Found by** a tester of the operator's tools. After `accept-loss`, an import brought back a file that had been deleted in ogv, with no conflict.

**Cause.** The rescue put a commit in one pack with later work, which the next import then took for Git's base. `bundle import` had been mended for that, and the rescue had not.

**Fix.** It ends a pack after a commit, in the same way.

**Test.** `checks/bugs/tests/backups/git-import-after-a-rescue-holds-clashes.py`.

**Cost.** More packs in a rescue; not measured.
