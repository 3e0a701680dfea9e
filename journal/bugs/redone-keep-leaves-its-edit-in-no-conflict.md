# Redone keep leaves its edit in no conflict

Area: Undo

**Found by** a review of the design. After a redo of a keep, its edit was both in the tree and held.

**Cause.** A redo dropped only its own undo's copy. A drop and its undo had put another in that one's place.

**Fix.** It drops any copy of an edit whose decision counts again.

**Test.** `checks/bugs/tests/undo/redone-keep-leaves-its-edit-in-no-conflict.py`.

**Cost.** None.
