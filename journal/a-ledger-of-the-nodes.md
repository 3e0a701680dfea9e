# A ledger of the nodes, and the costs that grow with delay

**Problem.** Three nodes take 836 µs for an operation of `peak`, and the aim was 475. On 24 machines they take about 2,000.

**Result. The aim is missed by far:** a calm cluster gained about 2%. No stage of the plain path is large enough to be worth a new design.
What did matter at full size were three costs that grow with the delay, and so feed an overload.

**Method.** Profiles of the `timing` build with frame pointers, on four cores of a machine that kept 60 to 80 threads runnable, and profiles of 24 separate machines. Round trips were 60, 100 and 150 ms. No answer was wrong.
Each column is one run.

## The ledger

Per cent of the nodes' samples. Each goes to one stage, by its stack. The floors are the estimates of [two](the-nodes-plain-path.md) [earlier](applying-in-lanes.md) pages, in µs for three nodes together.

| Stage | 3 nodes at 1,500 a second: 1,241 µs | 24 of four cores, overloaded: 2,600 µs | 24 of eight cores at 30,000, later | Floor |
|---|---|---|---|---|
| Conflicts: tracks, notices, and reading them | 14.3 | 25.0 | 13.8 | |
| Checkouts | 1.2 | 2.4 | 4.7 | |
| Driving changes | 3.4 | 3.3 | 4.5 | |
| Loading images, and adding to them | 9.4 | 10.4 | 3.3 | 6 |
| Reading, and encoding answers | 6.5 | 8.1 | 7.2 | 8 |
| Admission; signatures | 5.1; 3.3 | 3.7; 1.5 | 6.2; 1.4 | 8; 11 |
| Cutting; applying | 3.8; 8.0 | 3.3; 7.7 | 4.8; 10.2 | 6; 28 |
| Writing the view's table and logs | 1.1 | 3.8 | 6.4 | |
| Stores and the feed | 11.8 | 2.9 | 3.8 | 13 |
| Requests: frames, keys, the door, futures | 7.6 | 10.8 | 11.6 | 5 |
| TLS and sockets | 4.9 | 9.4 | 9.3 | 12 |
| Waking threads | 5.7 | 3.4 | 9.8 | 0 |
| The rest, with stacks that end in a library | 13.9 | 4.2 | 3.1 | |

Every stage is several times its floor, and no one of them holds the gap. Copying is the largest function, at 6 to 7%, but its largest caller has 0.7%. To reach 475 µs, nearly every row would have to halve.
We take most of it to be misses of the caches, and could not confirm that, as these machines have no counters.

The tunnel between those machines took another fifth of each. By a rough fit over the nodes, it costs 100 µs a packet and little for its bytes. Of a node's packets, about 45% answer clients, 37% are calls between nodes and their answers, and the rest are ticks.

## Costs that grow with delay

| Cost | How it showed | Cure |
|---|---|---|
| A long read that was 2 s late went to the next region too. Each region deals its shards differently, so 8 calls became 64, and then hundreds. | In an overload, 74 calls between nodes for each catch-up of a watcher | If most of four or more nodes are late, the question is slow and not the nodes. They get 8 s more while they answer pings. |
| One task held all those calls, and polled them all for each answer. So did the requests that had come together on a connection. | 28% of the samples in a collapse | `Apart`, in `net`, polls a future only if it was woken itself. Twenty calls take 40 polls. |
| Every batch of packs woke every driver that waited for an attempt | By reading the code. Their number is the rate times the delay. | A driver is woken once its own attempt is over. |

None of the three was timed by itself. The next run on 24 machines had the second, and also a cure for the catch-ups that had started the collapse. It held, so it says nothing of these.
The price of the first is that a long read waits 10 s, and not 2, if most of a region is slow and yet answers pings.

## What a calm cluster gained

| Change | Share of the profile | Before | After |
|---|---|---|---|
| A file keeps what its name track comes to, while nothing is pending there. Each file that was ever contested has such a track, and every read went through it. | Asking an image, on 6,000 files | 2.0% | 1.5% |
| The allocator's slabs have 16 pages | The allocator | 5.0% | 4.5% |
| Also, threads give blocks back after 1 MiB of work, not 64 KiB | The same | 4.5% | 3.8% |

Side by side at 450 a second, the two took 2,388 µs to 2,323, 2,267 to 2,289, and 2,251 to 2,199. That is 1.3%, and within the noise.
They cost each node about 25 MiB, which was 14% of so small a one. Eight scripts that hold a node or a client to little memory still pass.

## Held changes

Two thirds of the time that files spent in their tracks was for changes that had been held: 412 ms for their voids, 227 for their decisions and 261 for publishing those, of 1,350. As a rule only one of a change's six files has met anything.

So we tried holding the smaller side. A change could displace the ordinary edits that it races with, as one edit displaces another. The commit `23ef117e` is an upper bound on that, as it lets a stale change do so too.

| Side by side at 450 a second, twice | As it is | Changes displace |
|---|---|---|
| Held when read back | 605; 569 | 473; 464 |
| Displaced after they had landed | 77; 83 | 207; 196 |
| Decisions | 717; 694 | 775; 741 |
| Nodes' µs | 2,119; 2,208 | 2,103; 2,179 |

We had reckoned on 6%, and it gave 1%. We had guessed that a held change would become one displaced edit, but there were more decisions, and not fewer. To be told of a conflict late is also worse for an author. It was not kept.

## Weighed, and not built

The gains are reckoned from the profiles.

| Idea | Gain | Why not |
|---|---|---|
| An image takes a void, and the decision on it, in the two regions where nobody reads that conflict | 3 to 4% | It needs a second form of settling, and of the notices |
| Add to images as a batch is published, while its patches are in the cache | 1 to 2% | It lengthens the one part of applying that cannot be shared out |
| Answers that borrow an image's bytes; operations that borrow their pack's | 0.6%; 0.4% | The second would keep whole packs in memory |
| A driver learns its change's steps from its own view | 1% on 24 nodes, and one call a change | A view forgets old endings, and a missed `Void` would land a change that was refused |
| Answers wait 4 ms to share a packet | 1% with that tunnel | Each landing would wait twice |

**The p99 of a change is as it was:** 8.3 round trips at 18,000 a second on 24 machines, against the aim of 6. In that run one file took 4 at the p99, mostly from stolen time.
By the protocol, a change that meets nobody takes two round trips and about seven ticks. One that defers to an older rival in the far region waits for all of that one's landing, and then saves its own `Void`, which makes five to six.
We reckon that over 1% of changes do, so the p99 cannot fall much while they wait. Failing them at once would hold those that could have landed.
