# A dropped change is not reported as in the tree

Area: Clients

Found by a tester of agents' connectors. After a decision had dropped an edit, `wait`, `send` and `/v1/outcome` gave `held: false`, and MCP said
`Landed`.

**Cause.** To reduction, a taken edit and a dropped one are both settled.

**Fix.** The client looks at the decision: it has taken an edit if it has its lines or its name, or records a merge of its own there. Otherwise the
result is `held`, with a reason. For a change to over 64 files, the author's news says which files to look at.

**Test.** `checks/bugs/tests/clients/dropped-change-is-not-called-landed.py`.

**Cost.** The outcome of a settled change fetches it and the decision. Not measured.
