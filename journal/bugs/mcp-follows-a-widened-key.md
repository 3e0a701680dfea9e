# MCP follows a widened key

Area: Keys

**Found by** a tester of the fixes to keys. After a person's key was widened, `ogv mcp` was refused in the new paths, even after a restart.

**Cause.** The person's own agent was granted again only once it had expired.

**Fix.** It is granted again whenever its paths or its time differ from the person's.

**Test.** `checks/bugs/tests/keys/mcp-follows-a-widened-key.py`.

**Cost.** Two look-ups when the server connects.
