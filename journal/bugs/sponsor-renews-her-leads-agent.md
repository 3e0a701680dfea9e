# A sponsor cannot renew an agent that her lead has granted

Area: Keys

**Found by** a tester of the operator's tools, as a regression. Nobody could widen such an agent past its lead. The admin was sent to the sponsor, who was told that someone else has granted the key.

**Cause.** A further grant was allowed only to the direct granter.

**What was tried.** Any sponsor in the chain was let to grant it. A tester of that fix found that revoking the lead then no longer stopped the agent, whose secret key the lead had made. That is worse than making a new key, so it was taken out.

**Fix.** Any sponsor may grant it again, and the catalog keeps with each key the agents that have ever granted it. An agent's grant stops with any of those, and they cannot approve its work.
That binds only grants of format 3, so a key that an admin has granted again in an earlier release keeps working. A key with one grant costs no further walk.

**Test.** [`sponsor-renews-her-leads-agent.py`](../../checks/bugs/tests/keys/sponsor-renews-her-leads-agent.py), which also revokes the lead.
