# MCP tells a new call from the repeat of a cancelled one

Area: Clients

Found by a tester of working copies. Long after a cancelled edit had been changed back, the same edit got its old `Landed`.

**Cause.** A lost answer waited for its repeat for ever.

**Fix.** It is a new call if the files have changed since and the model has read them again. If it has not, the answer says that they have changed.

**Test.** `checks/bugs/tests/clients/mcp-new-call-is-no-cancelled-one.py`.

**Cost.** A call for each path, in a repeat.
