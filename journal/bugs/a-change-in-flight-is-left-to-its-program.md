# A change in flight is left to its own program

Area: Clients

Found by a tester of clients. `decide` said that nothing was saved, while a `sync` beside it had sent the same decision, with no request to refuse it.

**Cause.** Every program sent each file of the shared outbox.

**Fix.** A file is locked from its first moment until its program has an answer or ends. Others pass over a locked one, unless they repeat its very
request.

**Test.** `checks/bugs/tests/clients/refused-decision-stays-unsent.py`.

**Cost.** One lock for each kept change.
