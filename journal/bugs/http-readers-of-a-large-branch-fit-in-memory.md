# HTTP readers of a large branch fit in memory

Area: Crashes and limits

**Found by** a tester of sizes. 64 readers of a branch with 36 MiB of work aborted a node.

**Cause.** Each call kept its own copy of the work, outside the budget.

**Fix.** A client inside a node counts each file and each work that it keeps in the node's budget (`transport/src/allowance.rs`). One call or merge may keep five eighths of that, and is refused with `too_large` beyond. If others have the room, it gets `overloaded`.

**Test.** `checks/bugs/tests/limits/http-readers-of-a-large-branch-fit-in-memory.py`.

**Cost.** Some of many such readers must try again. They still share no copy.
