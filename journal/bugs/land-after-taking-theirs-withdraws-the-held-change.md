# A land after taking the other side withdraws the held change

Area: Working copies

**Found by** a tester of the fixes to merges. After `sync --merge`, an author chose the other side of every marker, and landed something else. The held change stayed in its conflict, and keeping all later brought its lines.

**Cause.** A land withdrew recalled edits only if it changed one of their files. Here none differed from the tree.

**Fix.** After any land that covers their paths, also one with nothing to send, the copy looks whether any of those files still differs. If none does, it withdraws the edits and says so.

**On the way.** Counting such a land as the replacement was the first idea. It would then be refused whenever somebody had decided the held change, although it has nothing to do with it.
So the withdrawal is a step of its own, and is left out if any of the edits has been decided, or a file was set aside.
A tester of this fix then found it withdrawing held moves, which `sync --merge` itself puts back if they clash. So a change to any name stays held, and has to be dropped by a decision.
It also withdrew what 0.2.0 had set aside as `.yours`, which that version did not note. So nothing is withdrawn while such a file is there ([test](../../checks/bugs/tests/copies/land-withdraws-nothing-that-an-older-merge-set-aside.py)).

**Test.** [`land-after-taking-theirs-withdraws-the-held-change.sh`](../../checks/bugs/tests/copies/land-after-taking-theirs-withdraws-the-held-change.sh) and [`land-withdraws-no-move-that-a-merge-put-back.py`](../../checks/bugs/tests/copies/land-withdraws-no-move-that-a-merge-put-back.py).

**Cost.** Only a copy with recalled edits pays: a scan of their files, and if they are unchanged, a look and a write. Not measured.
