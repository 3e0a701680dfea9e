# MCP notes a cancellation before the next call

Area: Clients

Found by a tester of agents' connectors. Now and then a repeat overtook the cancellation before it, and applied twice.

**Cause.** The library gives each message a task, and the two raced for the lock.

**Fix.** Cancellations are queued as they are read from the host, and whoever takes the lock applies them first.

**Test.** `checks/bugs/tests/clients/mcp-repeat-of-a-cancelled-call-applies-once.py`.

**Cost.** None.

## Two cancellations at once

The test of cancelled work applied a cancelled delete in 10 of 32 runs. It counted on an edit being sent, and so keeping the delete waiting. But the first insertion of a session reads `.ogvrules`, so the edit was still unsent.
Its cancellation freed the delete, which needs no read, and that was sent before its own cancellation had come. No server can prevent that.
The test now cancels a move, which cannot be sent to frozen nodes in any order. It goes on until it has seen an edit that was sent and then cancelled, which the old one had stopped doing.

Reading the code showed a true gap. Before it sends, a decision or an undo may read once more, and a cancellation did not stop that. It now does, until the first operation leaves. No test can freeze the nodes between those two reads.
