# A running client sees its renewal

Area: Keys

Found by a tester who read the code. A connected program went on reading after its key was renewed, but every write failed as expired.

**Cause.** It signed under the grant that it had connected with.

**Fix.** When a write is `forbidden`, the client asks which grant its key has now. If that is another, it signs under it from then on, and makes the change
again if none of it was saved. This also lets a running client use a key that has been widened.

**On the way.** The first version asked ahead when the grant ends. It read the clock outside the simulator's runtime, so a seed no longer replayed exactly.
With that mended, its extra call held up a landing while a node was frozen, which a story of the simulator caught.

**Test.** [`running-client-sees-its-renewal.py`](../../checks/bugs/tests/keys/running-client-sees-its-renewal.py).

**Cost.** A landing keeps a copy of its plan. Not measured. A tag, a new key or a change that is half saved when the grant ends fails once.
