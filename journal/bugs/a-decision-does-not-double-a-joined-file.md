# A decision does not double a file that was joined to another

Area: Decisions

**Found by** a tester of clients under faults. Keep-all joined two files, and a later decision restored one.

**Cause.** Kept lines bring their deleted file back, and nothing asked where its other lines had gone.

**Fix.** The change that deleted it says which files it credited. If one at another path still has those lines, the decision is refused, and names the undo that clears
the way.

**What went wrong.** It at first also refused for a file at the same path, where the two only contend. The account of lines found that.

**Test.** `checks/bugs/tests/decisions/keep-all-does-not-double-a-file.py`.

**Cost.** A fetch of that change, when a decision restores a file. The held edit is not moved to the other file.

**Still open.** So [such an edit cannot be kept](../../checks/bugs/tests/decisions/edit-of-a-joined-file-can-be-kept.py). It could be merged into the other file by the identity of its lines, but that was not tried.
It is an applied edit of the deleted file, and an undo reads one file's trace. So undoing it would leave its lines in the joined file, which is a wrong answer in place of a refusal.
