# Moving a shard

## The problem

A node whose shards changed built a whole new view beside its old one. To take one shard from a busy neighbour, it needed twice the disk and memory, reduced
all of its history again, and came to serve with a cold cache. So shards could not be moved under load, which is when it is needed.

## Options

| Option | Why not |
|---|---|
| Copy the shard's files from the node that has them | Links have their view's own ticks and numbers. A fault would be copied too, and the source may be dead. |
| A second, small view for the gained shards | Every view has all names, at 150 MB for 1.5 million files, and every question would have to be put to several. |
| **Feed the same view its packs again, for those shards alone** | Chosen |

The second pass takes packs in the order of their ticks, so the new chains are just what they would have been. It shares the code of the first, and differs
only in which tracks it is for. What took thought was making the rows of sets the same whichever pass comes first: a step is news unless an earlier pack of its stream had it.

A read may be under way when a shard is lost. We do not lock against that. The view counts its losses, and an answer stands only if the count is the same before
and after. Otherwise the reader asks again.

## What it still costs

- The stores read and cut every pack once for each move, however few shards move.
- Meanwhile a digest adds up the index of operations, as the running sum then covers other shards too.
- A lost shard's logs, operations and sums are removed. Its rows of history, sets and spilled records stay until the view is next rebuilt.
