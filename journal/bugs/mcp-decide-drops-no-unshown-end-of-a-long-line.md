# An MCP decision drops the unshown end of a long line

Area: Clients

**Found by** a tester of MCP. All sides of a conflict looked alike, and the decision dropped words that no tool would show.

**Cause.** Lines were cut at 2,000 bytes, and still counted as read.

**Fix.** A long line goes on in further rows, which are paged like any others.

**Test.** `checks/bugs/tests/clients/mcp-decide-drops-no-unshown-end-of-a-long-line.py`.

**Cost.** A conflict in a very long line takes more pages.
