# MCP conversations do not erase each other's writes

Area: Clients

Found by a tester of the manual's caveats. Two conversations gave no version. The second `write` erased the lines of the first, in a file that both
had read and in one that both made.

**Cause.** Lines of the agent's own key could always be replaced, and a new file counted as read.

**Fix.** Such lines are guarded if another whole read lacks them, and a new file must be read before its lines are replaced. The refusal names the way
on.

**Test.** `checks/bugs/tests/clients/mcp-conversations-do-not-overwrite.py`.

**On the way.** A tester showed that a write could still bring back what the other had deleted, if it also changed that place. That is refused now
(`mcp-write-keeps-another-conversations-deletion.py`).

**Cost.** A single conversation that gives no versions is refused in those cases too, as the server cannot tell it from two.
