# A drop on a branch leaves half of a change

Area: Branches and review

**Found by** a tester of clients. A rename was held in one of its two files. After a drop and a submit, main had the other half.

**Cause.** Each file is laid alone, and a decision is about one file.

**What failed.** The drop of the last held edit of a change gave up its other edits too. The rest stayed if the change had once stood whole, if some of it was kept, if later work needed it, or if a mark in the nonce did not say that it was meant whole. That passed the script, but a tester then found four new bugs:

- The drop [lost another author's kept edit](drop-on-a-branch-spares-anothers-kept-edit.md).
- It [split a moved directory](drop-on-a-branch-splits-no-moved-directory.md).
- It [deleted files that the conflict had not named](keep-on-a-branch-removes-only-what-was-shown.md).
- [A limited key could not decide its own file](limited-key-drops-an-edit-of-its-own-file.md).

A lost line is worse than half a change, so the fix was undone. The wrong guess was that laying the branch without the rest would show who needs it. The rest is in the tree until the decision, and others come to count on it without building on its lines.

**Fix.** A decision that drops a change's last held edit plans an ordinary undo of its other files, and is refused if that is. The listing names those files. This answers the four bugs: the undo knows of moved directories, and the rest stays, named under `left`, if a decision has touched it or the key may not.

It also stays if the rival is main's. Such a change may have stood whole for days, and to drop one file that main has by a pick must not take thirty others.

**Not tried.** To hold a work in all its files from the start avoids that. But a read of one file would have to lay every file that shares a work with it, and one line of main could take a whole branch out of its tree.

**Test.** `checks/bugs/tests/branches/change-on-a-branch-lands-whole.py`, `checks/bugs/tests/branches/dropped-change-leaves-no-half-on-a-branch.py`.
