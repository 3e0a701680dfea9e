# Contenders have one order at one token

Area: Watches and history

Found by a tester of replicas. The edits that a held delete had not seen came in another order after a later edit.

**Cause.** They were in the order of the read's list of sources, which differs between an image and a track.

**Fix.** They are sorted by id.

**Test.** `checks/bugs/tests/watches/contenders-keep-their-order.py`.

**Cost.** None.
