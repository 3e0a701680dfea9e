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

**Fix.** A drop plans an ordinary undo of the change's other files, which the listing names. It is refused if that undo is, if a decision has touched the rest, or if the key may not. That holds for a conflict over a path too.

It is also refused if the rival is main's. Such a change may have stood whole for days, and to take main's side in one file must not take thirty others. The first version let the rest stay in these cases, and named it under `left`. But main still got half a change. It also waited for the last held file, so a drop in one and a keep in the next split it.

The rest stays if the tree has the dropped edit anyway, as after a pick. So it does if a directory's move finds one of its files deleted or moved away. To refuse there left no way to keep the move, as the undo of one file of it is refused too.

**Not tried.** To hold a work in all its files from the start avoids that. But a read of one file would have to lay every file that shares a work with it, and one line of main could take a whole branch out of its tree.

**Test.** `checks/bugs/tests/branches/change-on-a-branch-lands-whole.py`, `checks/bugs/tests/branches/dropped-change-leaves-no-half-on-a-branch.py`, `checks/bugs/tests/branches/drop-on-a-branch-is-whole-or-refused.py`.
