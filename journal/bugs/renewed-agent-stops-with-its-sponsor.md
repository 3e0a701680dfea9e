# A renewed agent stops with its sponsor

Area: Keys

Found by a tester of the operator's tools. Once an admin had renewed someone's agent, its sponsor could not revoke it, and it went on writing after
the sponsor was revoked.

**Cause.** An agent's sponsor is whoever signed its grant, so the renewal gave it a second one.

**Fix.** While an agent's grant is in force, a further grant as an agent must come from the same sponsor. Imports are not asked.

**Test.** `checks/bugs/tests/keys/renewed-agent-stops-with-its-sponsor.py`.

**On the way.** Stopping a key when any of its sponsors stops was weighed. Whoever granted a public key first could then stop it for good.

**Cost.** An admin can no longer renew another person's agent. The refusal says who can.
