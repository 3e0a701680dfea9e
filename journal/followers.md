# Followers

## The problem

A plan seated every node and gave each its own shards. Every view pulled a feed from every group, and asked each
group's other holders how far they were four times a second. That is quadratic. With 198 empty processes on one machine
it made 66 groups and 38,415 connections, took 13.3 s to start, and used 17 cores to do nothing. At 1,000 it would have
been 333 groups and 333,000 feeds, with up to 999 streams in a token.

With followers, the same 198 had 4,662 connections, started in 1.5 s and idled on 4.7 cores. The machine was busy with
other work both times. Figures for each role are in [performance](../docs/performance.md#followers).

## Choices

Only one design was built. The alternatives were weighed, not measured.

- **The role is derived, not stored.** A node with no packs follows the first node of its region that has its shards.
  So the layout's format is unchanged, no layout can name a wrong leader, and there are no chains.
- **32 sets a region.** A store serves a feed to every set in its region, and is the busiest process already. With 64
  it would serve twice as many. With 16, clusters of 49 to 96 nodes would have stopped dividing their files.
- **The follower sends its cut, not a cursor.** That is some hundreds of bytes a call, and nearly all that an idle
  follower sends. In return the leader keeps nothing for each follower, and a restart of either, or a spell on the
  stores, needs no special case. Batches are encoded once, and found by a binary search on the cuts that they lead to.
- **Falling back is by group.** A leader that is cut off from a store still answers promptly, so a timeout alone would
  leave its followers stale for good. But if any trouble sent them all to every store, a partition would bring back
  the quadratic load. So the leader names the groups that it is late with, and only those feeds wake.
- **A starting follower waits for its leader**, 3 s if it is absent and 20 s if it is starting too. Otherwise every cold
  start would be a fall-back of the whole cluster.
- **Audits leave out other followers.** A follower copies its leader's slices, faults included, so it would confirm a
  wrong leader. And every node of a set comparing with every other is quadratic.
- **A client process uses four nodes of a set.** One would leave most followers idle under a few large processes. All
  would mean a connection to every node of the region.

## Under faults

One simulator seed in four gives the first node a follower, half of those with a ring of 2,000 bytes so that it forgets.
At 1,500 operations a second on 198 processes, one leader was killed and another frozen for 6 s. No operation failed, no answer was wrong,
and the longest stall was 592 ms. 44 of the generator's probes failed, which are aimed at one node. In a later idle
check, a follower was pulling from the stores a second after its leader froze, and had left them a second after it woke.

## What is left

- Followers add room for reads only. They do not check signatures for the stores.
- Every node still takes each pack's header and every name, so that work grows with nodes times packs.
- No follower takes over from a dead leader: each pulls all groups for itself until the leader is back or replaced.
- `Latest`, and the first use of an unknown key, make a follower ask every group.
- The 96 nodes that are not followers still poll, and that is nine tenths of the idle cost at this size.
