# The merge of a wide branch stops no node

Area: Crashes and limits

**Found by** a tester of sizes. One submit aborted two nodes in turn.

**Cause.** The gate read every file of the branch whole, outside the budget.

**Fix.** A client inside a node counts each file and each work that it keeps in the node's budget (`transport/src/allowance.rs`). One call or merge may keep five eighths of that, and is refused with `too_large` beyond. If others have the room, it gets `overloaded`. Checking a few files at a time would lift the limit, and was not tried.

**Wrong guess.** The first hint was to undo some files on the branch. The gate still reads those, so the parts need new branches. `merge-that-is-too-large-lands-in-parts.py` follows the hint.

**Test.** `checks/bugs/tests/limits/merge-of-a-wide-branch-stops-no-node.py`.

**Cost.** A branch whose files have more text than that must be split, or the nodes given more memory.
