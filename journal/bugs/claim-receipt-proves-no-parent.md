# A claim's receipt proves no parent

Area: Crashes and limits

Found by a tester of guards. A key named a parent that does not exist, and proved it with the receipt of its own claim. After that no backup could be restored.

**Cause.** A claim's receipt is sealed for a hash of the claim and its driver, with the same secret as an operation's. So it was also a good receipt for that
hash as an id.

**Fix.** Claims' receipts have a secret of their own. For a repository that has such an operation, a replay lets a parent be missing if it is just that hash of
one of its claims. Any other missing parent still fails it.

**Test.** [`claim-receipt-proves-no-parent.py`](../../checks/bugs/tests/limits/claim-receipt-proves-no-parent.py), and
`a_parent_that_a_claims_receipt_once_proved_does_not_stop_a_replay` in `bundle`.

**Cost.** One more sorted record for each claim in a replay. During an upgrade, a claim's receipt from a node of the other release costs a look-up.
