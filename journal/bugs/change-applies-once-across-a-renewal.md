# A change applies once across a renewal

Area: Keys

**Found by** a tester of the operator's tools. A node that was cut off took an edit just before its grant expired. The next node refused it, so the client signed it again under the renewed grant, and at the heal it landed twice. With no renewal, the client had a final refusal of a change that then landed.

**Cause.** One node's refusal was taken for the whole cluster's, while another copy was unanswered.

**Fix.** A refusal for want of a right is `not_confirmed` while an earlier copy of the call may have been taken, as a finding of staleness already was. The change is kept, and is not signed again.

**Test.** `checks/bugs/tests/keys/change-applies-once-across-a-renewal.py` and `expired-keys-refusal-saves-nothing.py`. The finder's script expected the call to land during the cut. It now also takes `not_confirmed`, heals and sends the change again.

**Cost.** A write that is truly forbidden, and that first went to a silent node, hears so only when it is sent again. The first fix left [a later call](land-applies-once-across-a-renewal-in-a-cut.md) open.
