# An undo or a pick by HTTP fits in memory

Area: Crashes and limits

**Found by** a tester of sizes. One draft that picked a change to 7,000 files aborted a node.

**Cause.** Only a draft's plain edits had a limit on the text that they read.

**Fix.** A client inside a node counts each file and each work that it keeps in the node's budget (`transport/src/allowance.rs`). One call or merge may keep five eighths of that, and is refused with `too_large` beyond. If others have the room, it gets `overloaded`.

**Test.** `checks/bugs/tests/limits/http-undo-and-pick-fit-in-memory.py`.

**Cost.** A small node refuses some drafts that it had room for by luck.
