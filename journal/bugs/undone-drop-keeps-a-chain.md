# Undoing a drop holds a chain of edits again as a chain

Area: Undo

Found by a tester of stress. Three held edits, each built on the last, were dropped. After an undo they were rivals, and keeping all put in lines that
their author had replaced.

**Cause.** Each copy spent the gaps of a settled edit, and not those of its copy, since one operation cannot name itself.

**Fix.** The copies of different operations in one file are signed in turn, and each builds on the copies before it.

**Test.** `checks/bugs/tests/undo/undone-drop-keeps-a-chain.py`.

**On the way.** Nothing failed.

**Cost.** One operation for each link, and one round trip for each, as a link needs its parent saved. The time was not measured.
