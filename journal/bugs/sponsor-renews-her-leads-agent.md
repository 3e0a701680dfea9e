# A sponsor cannot renew an agent that her lead has granted

Area: Keys

**Found by** a tester of the operator's tools, as a regression. **Still open.** Nobody can widen such an agent past its lead. The admin is sent to the sponsor, who is told that someone else has granted the key.

**Cause.** A further grant is allowed only to the direct granter.

**What was tried.** Any sponsor in the chain was let to grant it. A tester of that fix found that revoking the lead then no longer stopped the agent, whose secret key the lead had made. That is worse than making a new key, so it was taken out.

**Test.** [`sponsor-renews-her-leads-agent.py`](../../checks/bugs/tests/keys/sponsor-renews-her-leads-agent.py), which is expected to fail.
