# A repeat is told from a new request with the same words

Area: Clients

**Found by** testers of clients and of branches. After a lost answer, a later `submit`, `close` or `protect --off` sent the old operation and reported success, or merged work that had been undone. A repeated `protect` or `branch` signed anew, so a late first copy counted too. In Python, an unconfirmed tag failed other calls.

**Cause.** The outbox knew a repeat only by its words. Two calls passed it by, and Python shared one among all requests.

**Fix.** Each request has its own outbox. Before its operation is sent again, that is compared with the branch or the rules as they are. One that never took effect on a branch that has changed is signed anew. If the subject has been made anew, the call is refused once.

**Test.** `checks/bugs/tests/clients/repeated-protect-applies-once.py`, `checks/bugs/tests/clients/unconfirmed-tag-fails-no-other-call.py`, `checks/bugs/tests/branches/submit-merges-no-work-undone-since-an-unconfirmed-one.py`, `checks/bugs/tests/branches/close-of-a-reused-name-closes-it.py`, `checks/bugs/tests/branches/submit-of-a-reused-name-is-not-called-merged.py`, `checks/bugs/tests/branches/protect-off-ends-a-rule-that-was-made-again.py`.

**Why a refusal.** Signing anew there would let a script's retry close someone else's new branch.

**What is left.** A first copy that is only delayed can still arrive, as any unconfirmed operation can.
