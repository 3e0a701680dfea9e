# MCP works for a person who keeps to branches

Area: Keys

**Found by** a tester of the gate. Every tool failed with "the new key would have more rights".

**Cause.** A new key took its sponsor's paths and expiry, but not `branches_only`.

**Fix.** It takes that too, and follows a renewal that changes it.

**Test.** `checks/bugs/tests/keys/mcp-works-for-a-person-who-keeps-to-branches.py`.

**Cost.** None.
