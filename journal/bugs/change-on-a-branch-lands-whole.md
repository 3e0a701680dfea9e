# A drop on a branch leaves no half of a change

Area: Branches and review

**Found by** a tester of clients. A rename was held in one of its two files. After a drop and a submit, main had the other half.

**Cause.** Each file is laid alone, and a decision was about one file.

**Fix.** The drop of the last held edit of a change gives up its other edits too. Until then the branch cannot be approved, tested, tagged or submitted. To hold a work in all its files was not built: a read of one file would have to lay every file that shares a work with it, and one line of main would take a whole branch out of its tree.

Always to drop the rest would lose work that people want. So it stays if the change had stood whole before it met main, if some of it was kept, or if it was landed with `each_file` or from a working copy, which a mark in the nonce tells. If later work builds on it, or has changed the contested file and so may have made up for the edit, it stays and `left` names it.

**Test.** `checks/bugs/tests/branches/change-on-a-branch-lands-whole.py`, `checks/bugs/tests/branches/drop-on-a-branch-takes-only-a-change-that-never-stood.py`.

**Cost.** A reader of the branch sees the rest of a held change until it is decided. Such a drop reads the branch at one more cut.
