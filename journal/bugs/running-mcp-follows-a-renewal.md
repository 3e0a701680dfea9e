# A running MCP server follows a renewal

Area: Keys

**Found by** a tester of the fixes to keys. A running `ogv mcp` failed every call from the key's old expiry on.

**Cause.** Its agent was granted once, at the first call.

**Fix.** Before each call it asks for the person's grant. If that is a new one, it [passes it on](mcp-follows-a-widened-key.md) to the agent.

**Test.** `checks/bugs/tests/keys/running-mcp-follows-a-renewal.py`.

**Cost.** One round trip to a near node for each call of a tool, with a person's key; not measured.
