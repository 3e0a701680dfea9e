# A leaf writes after a loss is accepted

Area: Backups

**Found by** a tester who followed up others' suspicions. After `accept-loss`, a hub refused all that its leaf handed it, so dead claims were never voided.

**Cause.** What a link has seen only grows, and it had come to include a void pack.

**Fix.** The hub closes such a link, and the next starts afresh.

**Test.** `checks/bugs/tests/backups/leaf-writes-after-accept-loss.py`.

**Cost.** The writes on that link go to another hub, or are refused once.
