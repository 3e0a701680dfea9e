# An MCP write after a switch removes an unseen line

Area: Clients

**Found by** a tester of MCP. After any `switch`, one conversation's write with no version removed a line that only another had read.

**Cause.** A switch forgot all earlier reads, and with them that someone may hold an older text.

**Fix.** They stay as rivals, under new names, so that none is the ground for a change on the other branch.

**Test.** `checks/bugs/tests/clients/mcp-write-after-a-switch-spares-an-unseen-line.py`.

**Cost.** A write after a switch is asked for its version as often as after any second read.
