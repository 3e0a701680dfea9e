# A repeated MCP undo undoes itself

Area: Undo

**Found by** a tester of the clients' fixes. The command's bug was in MCP too.

**Cause.** The fix was in the command.

**Fix.** Both call `plan_rest_of`.

**Test.** `checks/bugs/tests/undo/mcp-repeated-undo-since-an-age-does-not-undo-itself.py`.

**Cost.** None.
