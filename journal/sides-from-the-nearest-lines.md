# A conflict costs its own size

**Problem.** To show a contender, its rivals were taken out of a scratch copy of the file, with all that was built on them. So a side cost the file's runs plus
every later edit of those lines. Listing 240 conflicts took 45 ms, and 117 ms after 4,000 more edits. Reading one of 1,200 appenders' conflicts went from 6 to 61 ms as the file grew.

## Going outwards

A side needs only the lines around the contender's gaps, out to the nearest that still stand. If the line at an end is gone, the hunk that removed it has the lines that
stood beyond. Each step adds at least one line to the answer, so the cost is the answer's.

Finding that hunk was the catch. A line beside one that was rewritten 4,000 times has had 4,000 gaps before it. Each line's maker now notes the latest, which costs one more
change to a record for each hunk. Removers are handled in their order of arrival, so that two stretches which one hunk joins have both reached it by then.

The old method ran beside the new on 11,000 random histories of both formats, and every side was equal.

Runs had been two lists around a cursor, which became a linked list for far jumps. Neither could say where a gap is without a scan. They are now blocks with an index. Hunks that jump
about a large file cost about 4 µs in place of 1.5, and restoring a hot file's checkpoint twice as long, since it builds the index.

## What else followed the crowd

| Cost | Remedy |
|---|---|
| A read-back listed every contender of its conflict | A read can ask for its own edits there, or for a page |
| The first edit over a winner looked at all its contenders, for copies | They are indexed by their twin |
| An edit that touched a held reformat of 10,000 hunks filed it again: 528 µs | It stays filed unless a lower slot is spent: 2.6 µs |
| A base line from the `Create` meant decoding the whole first version | A checkpoint keeps those that open edits span |

Keeping each conflict's applied rivals in the ledger was rejected. One held rewrite can meet every edit of the file, so each later edit would have cost all the earlier ones. The
ledger has only the holder of the conflict's slot.

## What a key can still force

Two chains that take turns at being the stronger change the standing of both, whole, at each turn. That is in the rule's answer, not in the way it is computed. So is a
stream of ever stronger rivals for one slot, in this implementation: each looks again at those before it. A node's check makes such edits wait, which stops both, but
it believes a client that says it has just checked.
