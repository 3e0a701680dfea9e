# A land applies once across a renewal in a cut

Area: Keys

**Found by** a tester of the fixes to the rescue. An unconfirmed `ogv land` was repeated after a renewal, while the node that had taken it was still cut off. It was refused for good and made again, and at the heal it was there twice.

**Cause.** [The first fix](change-applies-once-across-a-renewal.md) knew only of the copies of one call.

**Fix.** A signed change whose grant has expired, of a key that has another, stays `not_confirmed` while any node that takes writes is silent.

**Test.** `checks/bugs/tests/keys/land-applies-once-across-a-renewal-in-a-cut.py`. The finder's script took it that a land succeeds during the cut. It now also lands once after the heal, which must succeed.

**Cost.** Such a key's later lands wait until that node is back or replaced. Programs that use HTTP still got the refusal. So this was [replaced](copy-lands-after-a-renewal-while-a-node-is-down.md).
