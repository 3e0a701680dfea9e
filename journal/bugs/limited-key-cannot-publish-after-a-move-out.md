# A limited key cannot publish after a move out of its paths

Area: Keys

Found by a tester of guards. A limited key saved edits as parts and claims, waited until the files had been moved out of its paths, and published them.

**Cause.** Paths were checked only when an edit was saved. A driver's receipt also skipped every check of its `Publish`.

**Fix.** Whatever lists or publishes edits answers for their paths again, and a receipt spares a limited key nothing.

**Test.** [`limited-key-cannot-publish-after-a-move-out.py`](../../checks/bugs/tests/keys/limited-key-cannot-publish-after-a-move-out.py).

**Cost.** Limited keys' claims and their parts are fetched again when they are listed and published. Not measured. Other keys pay nothing.
