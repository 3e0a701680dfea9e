# An MCP write removes an unseen line of a file with no final newline

Area: Clients

**Found by** a tester of MCP. Two conversations each added a last line, and the second removed the first's.

**Cause.** The old last line, now ended, passed for another's new line, and so for proof of a newer read. Likewise a deleted last line that was written again passed for a new one.

**Fix.** Those comparisons leave a last line's ending out.

**Test.** `checks/bugs/tests/clients/mcp-write-spares-an-unseen-line-without-a-final-newline.py`.

**Cost.** None.
