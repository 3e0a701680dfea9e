# A watch names a change as its landing did

Area: Watches and history

Found by a tester of limits. For a change that was claimed twice, the watch named the second claim.

**Cause.** It gave the operation that the step published.

**Fix.** Later attempts and parts are named by their change.

**Test.** `checks/bugs/tests/watches/watch-names-the-landed-operation.py`.

**On the way.** A tester showed that attempts which were voided then bore the id of their held change. A claim with no edit of its own in a file is
now listed only if it is published (`watch-names-no-held-change.py`).

**Cost.** A call or two for each part.
