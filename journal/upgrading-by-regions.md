# Upgrading one region at a time

Until 0.6, every upgrade stopped all nodes and clients for as long as views take to rebuild: 88 s in the manual's trial of 70,000 operations, and far longer for 80 million.
Messages are known by position and change with every release, and nobody wants to keep code that speaks the last one's.

## The two ways, on paper

| | One region at a time | Build the new view beside the old, and switch all at once |
|---|---|---|
| Pause | None. A region is away, which is already promised to be harmless. | Some seconds for the nodes, with cold caches everywhere afterwards |
| Clients | Each at its own time, over hours if need be | All 9,420 in those same seconds, or they are refused until they are replaced |
| Serves | `global` placement on three or more regions | Any cluster, even one node |
| Frozen | 24 calls and the stores' messages | Nothing between nodes. But the new binary must follow packs that the old process is writing, and know which are saved. |
| Room | Other regions carry a region's clients | Two views on each disk, and a rebuild beside the full load on every node |
| Going back | A region at a time, after it has served real work | Another pause for all, and a rebuild unless the old view was kept up |
| Testing | One build plays both sides, also in the simulator | A second kind of process, and a handover of a directory |

The second serves more clusters, but is not simpler, and does nothing for the clients. Replacing thousands of them within seconds is the real outage. So the first was built.
The second would still shorten the stop of a small cluster, and nothing here stands in its way.

## What was built

- **The release is in each message, and not in the handshake.** The plan had a second kind of connection for the frozen calls. Instead all nodes connect as `ogv-pact/1`, and a call's head has one more byte:
  the caller's release, or 0 for the pact. A feed link had a byte for its protocol already. So there are no more connections, no node remembers a release that could go stale, and the simulator,
  which has no TLS, runs the real refusal. The budgets of a land held, and that of idle nodes rose by 50 bytes a second. A refusal costs a round trip, but only on the way to a second choice.
- **The pact** has a call only if a promise needs another region's answer. Glances stay out, so a claim takes the whole look where the nearest other seat has another release. So do forwarded calls, reads, the audit and loads.
  A node's status is frozen without its histograms. `Defers` only saves time, but rivals in different regions would otherwise wait for each other's timeouts.
- **A client** takes a refused handshake for a node that is down. A read fails for good only if a node of every region has refused it. A write never does, because a final error would deny an earlier copy that may be saved.
- **The balancer** would have taken the other release's nodes for dead, as they give no load. It now moves nothing for balance meanwhile.
- **Tags** meet at the first node in reach, and each release has its own first. They were safe already, as both look afterwards.

## What a tester found

- **Git imports of two releases wrote a commit twice,** as each release has its own first node. The manual had only advised against it. Those two nodes now take turns by one more call of the pact: each takes its own turn, and then asks the other.
  A lease from one of them would need a timeout, and to refuse one release would stop a mirror for hours. A cluster on one release makes no such call.
- **A client whose only region was down was told to upgrade,** and for good if it was just starting. A refusal is now the error only if no other node is worth trying again.
- **With four regions, one may have no seat.** `cluster status` sent clients to the new release while only that region had it, where no write was taken. It now waits for a region with a seat, and leaves none without one to the last.
- One seed that a test pins had gained an upgrade, whose restarts would clear the queue that it is about. Every seed is now [run both ways](dissolving-a-group.md#a-fault-must-not-replace-others).

## What was left out

- **A stand-in that cuts its own parcels** from another release's stored packs. It would also have to know how current it is, which takes the feed's rounds, and so would freeze the part that changes most.
  The price: while a release has one region, a node that fails there holds up that release's clients.
- **Signing at the repository's level.** 0.5 and 0.6 have the same level, so there is nothing to run it against. A test fails when `Level::SUPPORTED` rises, and points to the rule.
- **Telling a refused client where to go.** That would give the nodes' addresses to anyone, before a key is proved.

The first plan upgraded two regions and then all clients. That puts the whole load on the last region. Upgrading the first region's clients at once leaves it two regions' clients at most.

## What was run

All on four cores of a crowded machine, with round trips of 60, 100 and 150 ms for real processes. The played release has its own view format, so each step rebuilds.

| Check | Result |
|---|---|
| Six nodes under `peak`, through five steps, of which one goes back. Offered more, they landed 410 to 600 a second. | At 300 and at 200 a second, nothing failed, was wrong or was lost. The longest landings took 2.3 and 1.7 s. |
| The check of promises, with four upgrades of two regions and back, and no other fault | Nothing broke, in 11,280 operations. HTTP programs wrote through the new release beside the others. |
| The simulator | 320 seeds in each cast, with 174 upgrades, kept the promises. 400 more of users, with 76, found one [bug](bugs/unsynced-packs-of-a-lost-disk.md), in a run with no upgrade. |

The simulator's first 200 seeds had 12 failures, all of one wrong guess: a simulated client changed its release in place, and kept the refusals that its links remember for 100 ms. It then found every region refusing.
A real client is a new process. Old and new clients now overlap for 200 ms there.

Not tried: two real releases, separate machines, and a rebuild of more than seconds. On one machine the regions share their cores, so that shows little of the load on the last region.
