# Two senders both hear that a change has landed

Area: Whole changes

**Found by** a tester of the clients. Two processes sent one change. One published it, and the other's `Void` got the final error `invalid`.

**Cause.** That refusal was passed on as the change's.

**Fix.** After it, the driver looks whether the claim is published, and reports the outcome.

**Test.** `checks/bugs/tests/whole/two-senders-both-hear-landed.py`.

**Cost.** Two calls, after that refusal only.
