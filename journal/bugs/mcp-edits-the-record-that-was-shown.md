# MCP does not edit another record after an unseen swap

Area: Clients

Found by a tester of agents' connectors. The agent made alice an admin, and carol became one.

**Cause.** The merge by text found the same line in the same place.

**Fix.** A version keeps the gaps that others have made and it has not shown, and a change may spend none of them. That is the nodes' own rule.

**Test.** `checks/bugs/tests/clients/mcp-edit-follows-a-swapped-record.py`.
Its first scene has two equal lines below the title. Once a swap claimed those too, the edit of the title was held there, so the script was given different lines.
A reviewer put the first scene back beside that one. Both fail on 0.2.0.

**Cost.** See [the gaps](mcp-keeps-a-deletion-at-a-pages-edge.md).
