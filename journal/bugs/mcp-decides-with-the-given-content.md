# An MCP decision does not keep a line that its content leaves out

Area: Clients

Found by a tester of the manual's caveats. The agent read a line that came after its look at the conflict, and left it out. The line stayed, and the
answer was `Landed`.

**Cause.** The removal was merged away, as the conflict had never had the line.

**Fix.** Content that touches a difference between the read and the look is refused, and asks for both again.

**Test.** `checks/bugs/tests/clients/mcp-decide-removes-what-content-omits.py`.

**Cost.** None.
