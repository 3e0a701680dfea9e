# A retired hub knows saved parents

Area: The feed and the layout

**Found by** a tester of storage. After `cluster retire`, a hub said that a parent which it had saved was missing.

**Cause.** It passed the parent on as one that is earlier in the stream, and the hub that it hands over to had never sealed it.

**Fix.** A node that cannot seal looks such a parent up like any other.

**Test.** `checks/bugs/tests/feed/retired-hub-knows-saved-parents.py`.

**Cost.** One look-up, for a child that is sent without receipts.
