# A pick writes into another empty file

Area: Branches and review

**Found by** a tester of the fix that follows a file into a protected path. That fix caused it. One change deleted an empty `__init__.py` and created another. A pick then wrote into the other, and an undo was refused for it.

**Cause.** An empty file has no lines whose credits show that it was made anew, so it was matched by its name.

**Fix.** Only credits count.

**Test.** `pick-writes-into-no-other-empty-file.py` and `undo-takes-no-other-empty-file-for-a-deleted-one.py`, in `checks/bugs/tests/branches`.

**Cost.** An empty file is not followed into a protected path, as before.
