# A clock's step does not change which keys work

Area: Keys

Found by a tester of storage. For 20 s after a node's clock was stepped, an expired key wrote and a good one was refused.

**Cause.** The correction from the last comparison was added to the new reading.

**Fix.** A node notes its clock against the steady one at each comparison. After a step it goes on by the steady clock, and compares again within a second. A
node with fewer than two others follows its machine, as before.

**Test.** [`clock-step-does-not-change-expiry.py`](../../checks/bugs/tests/keys/clock-step-does-not-change-expiry.py), and the test in `node/src/clock.rs`.

**Cost.** After a machine is suspended, its node is behind until that comparison.
