# The scripts share their plumbing

Area: Checks

Each tester brought a module of helpers, so there were a dozen ways to run `ogv` or to start a cluster. All now build on `helpers/lab.py`, and no script's verdict has changed.
What is left in the other modules is the words for one kind of scene. Scripts that differ only in their last lines still repeat a few lines of their scene, so that each can be read alone.

Two sources of chance went with it. Ports were taken from the system, closed and used later, or drawn at random: each script now counts through a block of its own. A kill slept, and now waits for the node's end.

The scripts that sleep or time anything were then run eight at a time on two busy cores, and 4 of 160 failed.

| Script | Why | Now |
|---|---|---|
| `copying-back-fits-in-memory` | Its limit counted from its own start, so a slow set-up used it all | It counts from the node's start |
| `directory-works-after-snapshots` | It took a retryable failure for its bug, which is a lasting refusal | It tries again on status 75, and still fails on 0.2.0 |
| `cut-off-claim-blocks-nothing` | A change that takes 6 s had no answer in 15 s | Unchanged, as that limit is what it tests. It passed 9 of 9 on more cores. [A busy node waited too often](busy-node-waits-once-in-a-cut.md). |
| `saved-undo-is-not-too-large` | A connection closed during its set-up | Unchanged. The cause was [found later](long-chain-is-no-quick-read.md). |
