# A renewed person keeps MCP and her agents

Area: Keys

Found by a tester of the operator's tools. After a person's key was renewed, `ogv mcp` said for good that its key had expired, and she could not renew an agent
that she had granted.

**Cause.** The granter was compared by grant and not by key. MCP's own agent was granted only if it was unknown.

**Fix.** Granters are compared by key, and MCP's agent is granted again once it has expired.

**Test.** [`renewed-person-keeps-mcp-and-agents.py`](../../checks/bugs/tests/keys/renewed-person-keeps-mcp-and-agents.py).

**Cost.** None.
