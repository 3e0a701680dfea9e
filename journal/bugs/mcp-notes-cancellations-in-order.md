# MCP notes a cancellation before the next call

Area: Clients

Found by a tester of agents' connectors. Now and then a repeat overtook the cancellation before it, and applied twice.

**Cause.** The library gives each message a task, and the two raced for the lock.

**Fix.** Cancellations are queued as they are read from the host, and whoever takes the lock applies them first.

**Test.** `checks/bugs/tests/clients/mcp-repeat-of-a-cancelled-call-applies-once.py`.

**Cost.** None.
