# A widened key keeps its conflicts

Area: Keys

Found by a tester of the fixes to keys and limits. After a key was widened, `status` and `conflicts --mine` missed its held edit.

**Cause.** The wider grant now took effect, and those went by grant.

**Fix.** They [go by the key](renewed-key-keeps-its-conflicts.md).

**Test.** [`widened-key-keeps-its-conflicts.py`](../../checks/bugs/tests/keys/widened-key-keeps-its-conflicts.py).

**Cost.** None of its own.
