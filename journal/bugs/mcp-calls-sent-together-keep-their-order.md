# MCP calls that are sent together keep their order

Area: Clients

**Found by** a tester of our assumptions about libraries. Of `switch` and then `write`, the write landed on main 17 times in 20.

**Cause.** Each call is a task, and the runtime runs the newest first.

**Fix.** The transport gives each call a turn as it reads it. A call that writes waits for all earlier ones, and one that reads for earlier writes. `wait` takes no turn.

**Test.** `checks/bugs/tests/clients/mcp-calls-sent-together-keep-their-order.py`.

**Cost.** A slow read delays a write that was sent after it.
