# Hubs, leaves and ticks

## The problem

Every view polled every group, and asked its other holders how far they were four times a second. That cost 0.027 cores for each group
times each view, before any work was done: an operation took 510 µs on three local nodes and 3,150 on 24. One `latest` took 46 packets on 24
nodes, and claims want 2,400 of those a second. [Followers](followers.md) and [stand-ins](stand-ins.md) were two patches on that design, each with
its own timers, and followers added no room for files or writes.

On the machines that we run on, a packet costs about 100 µs. So the aim was the fewest packets, and then the least work for each pack.

## Choices

The alternatives were weighed on paper, unless a figure is given.

**What hubs send each other.** Whole packs would let any hub feed any leaf at once. But then every hub handles every operation, which is 120 MB a
second at 200,000. So a hub subscribes to its own leaves' shards only. When a leaf comes to it with others, it subscribes again from that leaf's
cut, and the holder sends the last few packs a second time. That costs one more hop in the region, in a failure only.

**What a hub keeps.** We went through three designs.

| Design | Why not |
|---|---|
| The hub only multiplexes: the holder cuts a parcel for each leaf | Headers and names would cross the region once for each leaf, about 860 KB a tick for each holder at 1,000 nodes |
| Pushes never go back, and every view fetches its own gap | When a holder dies, every view of the region opens a connection to another region, which takes three round trips |
| **A small cache, a cursor for each reader, and fetches for whatever is older** | Chosen |

A fourth, with history sent through the same subscriptions under flow control, would have removed the fetch. It needs credit for each stream, or it
deadlocks on packs that rest on each other, and one slow leaf then holds up its hub. Fetching was there already, and nodes of the first release need it.

**Parcels are flat.** A relay copies the entries whose shard is wanted, and decodes nothing. The pack is decoded and hashed where it is admitted, and then once in
each region. To do it only once, the writer would have to send ids or parcels between regions beside the pack, for more bytes than the hashing costs.

**Messages, not calls.** A long poll ties a leaf's writes to the hub's answers, and a link of calls in each direction doubles TCP's bare acknowledgements.
A link is one connection on which either end speaks when it has something, and two hubs that dial each other settle on the same one.

**One task polls every link.** A task for each link, or a `FuturesUnordered`, wakes the driver's own task again, and Tokio takes that as a reason to wake
another thread. A node has at most about 40 links, so polling them all is cheaper.

**Hubs check signatures.** Leaves could, and would relieve a hub of about 30 µs an operation. But a leaf has five or so operations in a tick, where a hub has
enough for a batch to halve the cost. This is the first thing to move if hubs become the limit.

**A hub both stores and relays.** Two machines for each hub would add a hop to every write. Instead a hub gets fewer shards, and from about 30 nodes in a region, none.

**The hub does not wait for a closed cut.** Each view already holds a parcel until it has what that rests on, so doing it at the hub too would only add delay.
So a leaf still does a little work for each pack. That is bounded, since a plan has at most 24 groups, but it is not nothing.

## Rounds

A round's number is the sender's own clock reading, which the receiver only sends back. So the sender needs no table, and nobody compares two clocks. Sending the *age* of
the news instead would have been simpler still, but a process that is frozen with a message in its socket would take old news for new.

The last hop costs nothing either. The store's answers to pushes already said what each seat held, and only lacked whether the seat was ready.

Two details keep `latest` complete. A leaf's write is acknowledged only when its *writer* knows that it is saved, although another seat may know that sooner and
may be the leaf's source: a majority that leaves out that seat would not name the pack. And a seat vouches for nothing while it holds another writer's pack that it does not
yet know to be saved.

## Suspicion

A node stays subscribed at a source that it suspects, and adds the next. That makes a false alarm cheap, which is what lets the grace be as short as 40 ms.
Followers had shown how a herd forms, so a node stops at two relays that answer, and a leaf that has lost every hub leaves the stores to two elder leaves for 2 s.

## Figures

All on one busy machine, with the nodes on eight hardware threads and the first release's client, one run each. A signature took over twice its usual time there, and each
process woke with cold caches, so the times are large and rough.

| 1,500 a second, with round trips | 3 nodes | 9 | 24 |
|---|---|---|---|
| Packets an operation: before; after | 0.70; 0.82 | 5.4; 4.2 | 26.7; 8.2 |
| CPU an operation, µs | 1,127; 1,563 | 1,845; 2,633 | 3,657; 3,643 |
| Median, ms | 78; 81 | 74; 74 | 86; 82 |

We had expected the CPU to fall with the packets, and at this rate it did not. The later build also has a new view and new admission, and was 440 µs dearer on three nodes, which have no feed
links. From 3 nodes to 24 the cost rose by 2,080 µs where it had risen by 2,530. In a profile of 24 nodes, the feed was 16% of the time, the store 14%, the local delays
6% and parking threads 17%, with no hot spot. That is a cost for each tick and not for each operation, so it should thin out at 30,000 a second, which this machine could not show.

| 210 nodes, 60 a second, no delays | Before | After |
|---|---|---|
| Time to start | 6.2 s | 1.6 s |
| Connections | 4,865 | 1,954 |
| Packets a second: idle; loaded | 19,400; 79,300 | 13,000; 32,600 |
| Cores: idle; loaded | 2.0; 4.6 | 1.7; 4.6 |
| Median and p99, ms | 72; 289 | 12; 34 |

On twelve nodes at 1,000 a second, a hub that was frozen for 3 s stalled operations for 290 ms, against 341 before. For a leaf it was 345 against 352: that stall is the client's own
patience. A region was level 0.8 s after a cut of 15 s, against 1.2.

## Falling into step

A write at a leaf waits for three ticks: the leaf's, the pack's and the hub's. We tried to chain them. A hub speaks when its pack is saved, its leaves answer at once, and the next pack
is sealed just after their answers. On paper that leaves one wait. Twelve nodes, with all shards on the leaves, at 900 a second, two runs each:

| | Median, ms | Packets a second |
|---|---|---|
| Each link and the pack on their own ticks | 83; 79 | 4,700; 5,160 |
| Links in step | 79; 80 | 4,610; 4,620 |
| Links and the pack in step | 84; 84 | 4,400; 4,430 |

At that rate a leaf often had nothing to send, and the pack waited for it in vain. We kept the middle row, and did not try the last at a full load.

## The store was left nearly as it is

| Idea | Why not |
|---|---|
| Push a pack during the writer's own sync | The other seat could no longer tell from the push that the pack is saved. It would need a further message, or a tick's wait, before its views could have the pack and before it could vouch for `latest`. That is more than the sync of about 0.2 ms that it saves. |
| One log and one sync for a seat's three streams | Syncs were 8% of that profile, so it would save at most 5%. It needs a second copy of every record, or a new format in which holders' logs differ. |
| Votes that ride on the next push | It saves one packet in four, and adds half a tick to every acknowledgement. |
| Longer runs, for fewer bytes | [Measured before](cost-of-a-pack.md#bytes): 7% for runs of 1 MiB, which the first release cannot read. |

What did fall is the number of seats. With 24 nodes there are 12 streams where there were 24, and so half the packs, syncs and pushes.

## What went wrong

- **Hubs hurried each other for ever.** Urgency was a flag on a message. A hub that got it passed it to all its sources, and hubs are each other's sources. A
  test that counted messages showed it: 610 for one shared round, where 120 were allowed. Passing it on only for the groups that a link reads still left a circle of three hubs while
  detours were open, and nine idle nodes sent 6,000 packets a second after a start. Urgency now names its groups.
- **A stand-in threw away what it was about to need.** It took only its own shards while the copy was well, and began afresh when it went abroad. 3 of 600 simulated runs
  then had a restarted copy whose view could not draw level in a cut. The first two stand-ins now always take whole packs. That also closes an old gap: a copy that
  died just as the cut began. Runs with leaves then found two more holes, in 5 and 2 of 1,500: a region with one hub had no stand-in at all, and a pack that a stand-in had fetched, and not
  been pushed, was not kept.
- **A holder and its stand-in can each be the other's source.** Found by reading: each would have called itself sound on the other's word. A holder speaks only for its own store.

## The write that took 23 s

In a cut-off `regional` region, one write had waited for the heal while its neighbours went on. Its client could reach both sides, and had several calls in flight. We
reproduced such a stall in the simulator: when two calls of one session are answered on different sides, each with a token that is good there, the session joins
them into one that neither side can serve. Admission had only guarded against calls that follow each other. We cannot prove that this was that one write's cause.
A client now checks an answer from a region other than the one that last moved its token.
