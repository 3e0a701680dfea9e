# Causes of bugs: the feed and the layout

These are the bugs of [replication](../../docs/replication.md), [the feed](../../docs/feed.md) and changes to a running cluster. Most cost time, and few gave a wrong answer.

## A node waited for something that could not come

In a partition, a region can hold a pack that depends on one which never arrived. A retired group will never save more. Whatever waited for all of those stopped.

- [A cut-off region writes with a stranded pack](../bugs/cut-off-region-writes-with-a-stranded-pack.md)
- [The first of two regions serves with a stranded pack](../bugs/first-of-two-regions-serves-with-a-stranded-pack.md)
- [A node restarts with a stranded pack](../bugs/node-restarts-with-a-stranded-pack.md)
- [A node that restarts in a cut serves](../bugs/node-restarted-in-a-cut-serves.md)
- [Changes land while a retired group has no majority](../bugs/changes-land-while-a-retired-group-has-no-majority.md)
- [A busy node waits only once for the other side of a cut](../bugs/busy-node-waits-once-in-a-cut.md)

## `ready` was said too soon

A node compared itself only with the peers at hand, which could be as empty or as old as itself.

- [Wiped seats are not ready while they copy](../bugs/wiped-seats-are-not-ready-while-they-copy.md)
- [Seats on old disks claim no complete answer](../bugs/seats-on-old-disks-claim-no-complete-answer.md)
- [An empty copy lets seats on old disks call their answers complete](../bugs/empty-copy-assures-no-seats-on-old-disks.md)
- [A grown cluster is safe once it says so](../bugs/grown-cluster-is-safe-once-it-says-so.md)
- [A seat is ready before it can vote on a layout](../bugs/ready-seat-cannot-vote-yet.md)
- [A repair whose sync had failed counted as done](../bugs/repair-whose-sync-failed-counted-as-done.md)

## Getting out of a full disk needed the disk

Votes and layouts were written before they were obeyed, so the command that would have made room failed.

- [A full group can be retired](../bugs/full-group-can-be-retired.md)
- [A full node follows a retire](../bugs/full-node-follows-a-retire.md)
- [A full node checks stale edits after an add](../bugs/full-node-checks-stale-edits-after-add.md)
- [A full node refuses revoked keys after an add](../bugs/full-node-refuses-revoked-keys-after-add.md)

## Majorities were counted in the wrong unit

Seats, groups and regions give different majorities when regions are unequal, or when a cluster has grown.

- [A global group within one region loses work with it](../bugs/group-within-one-region.md)
- [A large region can be replaced](../bugs/large-region-can-be-replaced.md)
- [The smaller of two regions can be replaced](../bugs/smaller-of-two-regions-can-be-replaced.md)
- [The half with most seats of the first group writes](../bugs/half-with-most-seats-of-the-first-group-writes.md)
- [Shards outlive their replica group](../bugs/shards-are-served-with-a-node-down-in-each-region.md)
- [Unasked layouts meet an older node's quorum](../bugs/unasked-layouts-meet-an-older-quorum.md)

## Retries fed the trouble

Copies of a call kept their places after their callers had gone, and fetches were repeated while their answers arrived.

- [Copies of a tag piled up for good](../bugs/copies-of-a-tag-piled-up.md)
- [A region catches up on a slow link](../bugs/region-catches-up-on-a-slow-link.md)
- [An overload outlasted its burst](../bugs/overload-outlasts-its-burst.md)
- [Copying back fits in memory](../bugs/copying-back-fits-in-memory.md)

These cases are examples. The index has [all of this area](../bugs/README.md#the-feed-and-the-layout).
