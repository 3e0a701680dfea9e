# MCP does not merge an edit into an equal one that it never showed

Area: Clients

Found by a tester of agents' connectors. Bob and the agent each raised a counter, and the second was merged away.

**Cause.** After its own edit the server has the newest file, and merged by text onto that, which takes equal changes as one.

**Fix.** A change that touches an unseen change is refused, with the lines to read.

**Test.** `checks/bugs/tests/clients/mcp-equal-edit-is-not-counted-once.py`.

**Cost.** None.
