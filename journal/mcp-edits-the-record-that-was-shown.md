# MCP does not edit another record after an unseen swap

Area: Clients

Found by a tester of agents' connectors. The agent made alice an admin, and carol became one.

**Cause.** The merge by text found the same line in the same place.

**Fix.** A version keeps the gaps that others have made and it has not shown, and a change may spend none of them. That is the nodes' own rule.

**Test.** `checks/bugs/tests/clients/mcp-edit-follows-a-swapped-record.py`.

**Cost.** See [the gaps](mcp-keeps-a-deletion-at-a-pages-edge.md).
