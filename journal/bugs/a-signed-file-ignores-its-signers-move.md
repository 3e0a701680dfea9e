# A signed file ignores its signer's own move

Area: Whole changes

**Found by** a tester of the last fixes, as a regression. A new file was held by a move that the same client had signed before it.

**Cause.** The file was judged from the client's cut, which lacks what it has not sent.

**Fix.** A client remembers the moves that it has signed and not sent, and names those directories in `ogv.stays`.

**Test.** [`signed-file-ignores-its-signers-move.py`](../../checks/bugs/tests/whole/signed-file-ignores-its-signers-move.py).

**Cost.** None in calls.
