# A sponsor renews an agent that her lead has granted

Area: Keys

**Found by** a tester of the operator's tools, as a regression. Nobody could widen an agent that a lead agent had granted. The admin was sent to the sponsor, who was told that someone else had granted the key.

**Cause.** A further grant was allowed only to the direct granter, while revoking goes by the whole chain of sponsors.

**Fix.** Both go by the chain.

**Test.** [`sponsor-renews-her-leads-agent.py`](../checks/bugs/tests/keys/sponsor-renews-her-leads-agent.py).

**Cost.** Once the sponsor has granted the key herself, the lead can no longer renew or revoke it, and revoking the lead does not stop it.
