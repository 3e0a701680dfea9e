# A claim is not published and voided in one call

Area: Keys

Found by a developer, on the way to another bug. A `Publish` and a `Void` of one claim were both saved if they came in one call.

**Cause.** The `Void` was checked only against steps that were saved already.

**Fix.** The steps in its own call count too.

**Test.** [`claim-is-not-published-and-voided-at-once.py`](../../checks/bugs/tests/keys/claim-is-not-published-and-voided-at-once.py).

**Cost.** None.
