# A key that is granted again is widened, or the grant is refused

Area: Keys

Found by a tester of the operator's tools. Granting a key again as read-only printed "Granted", and the key still wrote. Widening one had no effect either.

**Cause.** A key acted under its oldest grant among those that last longest.

**Fix.** A further grant must keep the name, and all rights and time, of each grant that is in force. Otherwise it is refused, as is a grant of a revoked key.
Among grants that end together, a key acts under the widest.

**On the way.** Letting the newest grant win was considered. It would have changed the rights of keys that are stored with two grants, and a program could still
sign under the older.

**Test.** [`narrowed-key-is-narrowed-or-refused.py`](../../checks/bugs/tests/keys/narrowed-key-is-narrowed-or-refused.py).

**Cost.** To narrow a key, revoke it and make a new one.
