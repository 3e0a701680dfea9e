# A dropped change is not reported as in the tree

Area: Clients

Found by a tester of agents' connectors. After a decision had dropped an edit, `wait`, `send` and `/v1/outcome` gave `held: false`, and MCP said
`Landed`.

**Cause.** To reduction, a taken edit and a dropped one are both settled.

**Fix.** The client looks at the decision: it has taken an edit if it has its lines or its name, or records a merge of its own there. Otherwise the
result is `held`, with a reason. For a change to over 64 files, the author's news says which files to look at.

**Test.** `checks/bugs/tests/clients/dropped-change-is-not-called-landed.py`.

**On the way.** A tester showed three wrong answers of the first fix. A deletion counted as taken if the decision had any hunk
(`dropped-deletion-is-held.py`), and as dropped if the tree lacked the lines already (`kept-deletion-is-not-called-dropped.py`). And a decision
counted after it was undone (`outcome-follows-an-undone-decision.py`). The client now looks at what the decision keeps, and follows an edit to the
copy that an undo has held again.

**Cost.** The outcome of a settled change fetches it and the decision. Not measured.
