# After a search, the repeat of a cancelled edit applied twice

Area: Clients

**Found by** a tester of the clients. Someone had changed another line, and the search showed a third.

**Cause.** Any line that was shown made the repeat [a new call](mcp-tells-a-new-call-from-a-repeat.md).

**Fix.** Only a read of the whole file does. My first version let a partial read that named its `version` inherit that from before the cancel.

**Test.** `checks/bugs/tests/clients/mcp-repeat-after-a-search-applies-once.py` and `mcp-repeat-after-a-partial-read-applies-once.py`.

**Cost.** After a partial read, a call that is meant as new is first told that it was saved before. The next one lands.
