# A decision does not double a file that was joined to another

Area: Decisions

**Found by** a tester of clients under faults. Keep-all joined two files, and a later decision restored one.

**Cause.** Kept lines bring their deleted file back, and nothing asked where its other lines had gone.

**Fix.** The change that deleted it says which files it credited. If one at another path still has those lines, the decision is refused, and names the undo that clears
the way.

**What went wrong.** It at first also refused for a file at the same path, where the two only contend. The account of lines found that.

**Test.** `checks/bugs/tests/decisions/keep-all-does-not-double-a-file.py`.

**Cost.** A fetch of that change, when a decision restores a file.

**Keeping such an edit.** It is [made again in the other file](../../checks/bugs/tests/decisions/edit-of-a-joined-file-can-be-kept.py), by the identity of its lines. Seed 12 of the account of lines, with 150 histories, showed two needless refusals of that.

| It was refused if | Cause | Fix |
|---|---|---|
| The edit had a rival in the deleted file. | It was compared with its own base, so the rival's lines counted as a change since the join. | The decision is worked out in the deleted file, as any other is, and what it replaces there is replaced in the other file. |
| The change edited both files. | A file of the change could not also be where another's lines had gone. | It can, unless the change also moves or deletes it. |

The second one's test then lost a line. The undo of the change had planned the other file before it learned of the decision, so it removed the new line and left the old one out. It now plans that file again.
A redo of the keep also left the change held, as it took the copy for an edit that the file's deleter might have seen. The tests are in `crates/client/tests/lines/paths.rs`.

**Still refused.** If the lines have changed in the other file, no side shows that, so the refusal is right. The account does not know it, and would report it.

**A second keep.** A change to both files could not be kept again after its keep was undone, if its two parts were near each other. A line that comes back spends 64 gaps on each side, and the two parts are separate edits.
The joined file's part is now made first, and the other spends only the gaps that are left. They land as one claim, so together they guard as much as before.
