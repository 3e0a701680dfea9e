# What a pack rests on, and how parents are checked

## The problem

A token must stand for a closed set of packs, stay small as nodes restart, and turn into an exact cut quickly. And
admission must know that four or five parents of each operation are saved, 30,000 times a second.

## What a pack rests on

| Option | Closure of a token | Cost |
|---|---|---|
| Only the packs of its operations' parents | A walk over the graph of packs, or a stored clock for each of 65 million packs | Least on disk |
| Tokens are whole vectors, and packs rest on nothing | Nothing to compute | A token grows by 11 bytes with every restart, for ever |
| Each pack has its writer's whole cut | One read | 260 to 530 bytes on a pack of about five operations |
| **The writer's whole cut, as a delta, and only when a parent needs it or a second has passed** | Two rows | Chosen |

These were weighed on paper. Resting on the whole cut adds dependencies that no operation needs. With global placement that
costs nothing we could see: an edit is visible in every region about one round trip after its acknowledgement. With regional
placement it widened two stalls at the start of a cut, which [running nodes](running-nodes.md) describes.

## Receipts against look-ups

Both are built: a parent without a valid receipt is looked up in the index. A look-up is a call to another node for nearly every
parent, and batches badly, since a node admits only five operations in a pack's time and they scatter over every index shard. A receipt
costs one keyed hash, and 19 bytes beside each edit that a read names.

At the peak a node made 1,096 look-ups for 82,417 acknowledged operations, nearly all for the 1% that are sent before their parents.
We did not run the peak with receipts turned off.

We did run nine local nodes so: `6896b49` ignores receipts, and `ac749d2` reverts it. They took turns on 32 idle cores, on seeds 81 to 83.

```
TOKIO_WORKER_THREADS=3 benches/local-cluster.py --nodes 9 --files 10000 loads "--rate 8000 --seconds 4"
```

| | Look-ups an operation | Server CPU an operation, µs | p99, ms |
|---|---|---|---|
| Receipts | 0.01 | 2,120; 2,063; 1,992 | 15.4; 15.4; 16.3 |
| None | 2.7 | 2,218; 2,187; 2,040 | 24.1; 15.7; 19.3 |

Receipts won each pair, by 2 to 6% of the CPU, but the ranges overlap, and that is less than we expected. The test is kind to look-ups: the index fits in memory, a call is
over loopback, and a third of them stay on the node. Receipts stay.

## Tags

A tag was to name the heads of its operations. Knowing the heads means marking every parent in the index, five more writes an
operation, or scanning all history. A tag instead holds a cut and its frontier hash, and a backup keeps packs as they are, so the cut
means the same after a restore. The price is that a tag which `bundle import` carries into another cluster [must be found again](bundles-and-replay.md#imported-tags).

## Large changes

A change of 60,000 files was to travel as chunks on a stream of its own. A view cannot split an opaque chunk by file, and a file's id
would not be known until the last operation was signed. So the parts are ordinary operations marked `Staged`, which views log without
linking, and one `Publish` links them. Admission treats a part as absent until it is published, so nothing can build on half a change.
There is one stream: large operations may take 8 MiB of its queue at most, which bounds what a small one waits behind.
