# A client has one watch

## The problem

An author who watched its own edits kept a poll at every node of its region: 75,000 polls for the peak's 9,420 clients on 24 nodes, and a socket to each node. A poll that failed over split by shards, and never joined again.
Each notice then set off more calls: a read of the file, a search for the other files of its change, and a question about each operation, to learn whether it was part of a change. A watcher's first news was worked out from past cuts.

## Options

| | Idle watcher | A notice | Why not |
|---|---|---|---|
| One node polls the others for each watcher | A poll at every node | One more hop | It only moves the polls. |
| A node tells the others whom it has | Nothing | Goes only where it is wanted | Each new watch is a call to every node, and finds no past there. |
| Every node gets all notices | Nothing | Goes to every node | It grows with the region. |
| **A key's notices go to the node of its shard** | Nothing | Goes to at most two nodes of each region | Chosen. The same shard's node in the next region has them too, so a watcher that fails over finds its past. |

Only the last was built. Any node still serves any watcher, from a second mailbox that takes all notices while it is in use.

## The cursor

A cursor must mean something at any node, so it is a cut: all that its packs caused has been heard. The obvious one is the meet of what each view has told. But a token leaves out packs that others imply, so the meet of two tokens may be
empty, and whole cuts grow with every restart. Instead a node takes a cut of its own, a *mark*, and asks each view whether it has told all of that. Marks are in order, so the cursor is the oldest that all have passed.
It lags by up to two beats of 2 s, which is how much a failover may repeat.

Each notice has the cut at which it was made, so a node can tell which of them a cursor has covered without any view's ticks. A view that has lost notices gives a cut that has their causes, and only a watcher whose cursor lacks that catches up.

## What each part gained

`peak`, 10 s, one run each on a busy machine. Counts are for each landed operation.

| | 3 nodes, 2,000 a second | 24 nodes, 1,000 a second |
|---|---|---|
| Questions about an operation: before; with a flag in the notice | 0.18; 0.02 | 0.26; 0.02 |
| Reads of outlines and searches by id, by clients: before; with outlines in the answer | 0.14; 0.01 | 0.27; 0.01 |
| Answers to watchers: before; when a notice wakes only those for whom it is news; when a change is told once, and not for each file | 0.18; 0.18; not run | 0.28; 0.18; 0.14 |
| Calls between nodes for a change's other files, in the same three states | | 0.51; 0.31; 0.20 |
| Calls between nodes for notices | None | None before, and 0.6 now |
| All calls of clients | 3.5; 3.3 | 6.5; 5.7 |

**The nodes' time did not measurably fall:** 1,911 µs against 1,875 on three nodes, and about 5,900 on 24 both before and after. Watches had become 3% of the cost by the time this began, and the outline is still made, only by the node.
On 24 nodes the calls for notices cost about 55 µs, which is most of what the rest saved. They are at least 100 ms apart, so at the peak they are bounded by 0.06 an operation (inferred).

An idle watcher at a frozen node used to hear nothing from it for two minutes. With one watch that would be all of its news, so a connection that has been quiet for 10 s is now pinged.

## What was left

- **Python, MCP, HTTP and the command line still work out each update between two cuts,** at every node. They promise that a token repeats nothing and skips nothing. A view looks at a file some time after its packs came, so a notice may have a cause inside
  a cut and be made after it. A token could be exact only once every view had passed it and no notice of that author lay beyond. That needs a round of all views for each update, and was not built.
- **Skipping that work's replay when no notice says that an edit came back** was written and dropped before it ran. A look adds a batch of packs at once, and the replay adds them one by one, so it finds holds that no notice has.
- The holder of a place is still told when a held edit passes to it. Only the held edit's author is not.

The tests are in `crates/sim/src/stories/watches.rs`.
