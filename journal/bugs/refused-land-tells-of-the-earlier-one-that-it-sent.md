# A refused land hid the earlier one that it had sent

Area: Working copies

**Found by** a tester of the clients. It saved an unconfirmed land, and then said only that nothing had landed.

**Cause.** Only a success carried the earlier result.

**Fix.** Every failure of a land after that names it, as the outbox does for undos and decisions.

**Test.** `checks/bugs/tests/copies/refused-land-tells-of-the-earlier-one-that-it-sent.py`.

**Cost.** None.
