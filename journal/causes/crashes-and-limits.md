# Causes of bugs: crashes and limits

A panic or a lack of memory ends a node, and a saved operation reaches every node. So one input could stop a cluster.

## Memory was bounded by count, or too late

Loads were limited by their number, and answers were counted only once they were built. Each new interface had reads outside the [budget](../../docs/requests.md#memory).

- [Readers of large files fit in memory](../bugs/readers-of-large-files-fit-in-memory.md)
- [Readers of one large file fit in memory](../bugs/readers-of-one-large-file-fit-in-memory.md)
- [A read of copied text stops no node](../bugs/read-of-copied-text-stops-no-node.md)
- [Unread answers fit in memory](../bugs/unread-http-answers-fit-in-memory.md)
- [An undo or a pick by HTTP fits in memory](../bugs/http-undo-and-pick-fit-in-memory.md)
- [The merge of a wide branch stops no node](../bugs/merge-of-a-wide-branch-stops-no-node.md)

## A small input had a large result

Copies multiply lines, and a report grew with contenders times later edits.

- [Edits that multiply lines are refused](../bugs/backup-with-many-copies-restores.md)
- [Stored copies replay in little memory](../bugs/stored-copies-replay-in-little-memory.md)
- [A hot file's conflict fits the node's memory](../bugs/a-hot-conflict-fits-the-nodes-memory.md)
- [A long author name is refused](../bugs/long-author-name-is-refused.md)
- [Many tests of one branch break no list](../bugs/many-tests-of-one-branch-break-no-list.md)

## A new limit stopped honest work

A call waited for room that it held itself, or a slow reader was taken for a stalled one.

- [An idle node takes a large post](../bugs/idle-node-takes-a-large-post.md)
- [A small node serves binaries](../bugs/small-node-serves-binaries.md)
- [A slow download finishes](../bugs/slow-download-finishes.md)
- [Downloads that have begun finish](../bugs/begun-downloads-finish.md)

## The fast path differed from the plain rule

A view's compact form of a file took edits that the rule calls malformed. Replicas then differed, or a node stopped. Each shortcut is now held equal to the rule by a seeded test.

- [An edit of an older format across a seam reads alike everywhere](../bugs/older-format-edit-across-a-seam-reads-alike-everywhere.md)
- [An edit of a note reads alike everywhere](../bugs/edit-of-a-note-reads-alike-everywhere.md)
- [A copy of one of two blobs gives that blob](../bugs/copy-of-one-of-two-blobs-gives-that-blob.md)
- [An image that differs from its track stops no node](../bugs/older-format-edit-across-a-seam-stops-no-node.md)

## A library panicked or blocked

A glob that does not compile, and a log that cannot be written, each ended or hung a node.

- [A bad rule stops no node](../bugs/bad-rule-stops-no-node.md)
- [A full log disk stops no node](../bugs/full-log-disk-stops-no-node.md)
- [A node with an unread log stops on SIGTERM](../bugs/node-with-an-unread-log-stops-on-sigterm.md)
- [A log that nobody reads stops no node](../bugs/unread-log-stops-no-node.md)

These cases are examples. The index has [all of this area](../bugs/README.md#crashes-and-limits).
