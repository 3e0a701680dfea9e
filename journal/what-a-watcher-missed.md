# What a watcher has missed

This is how it was before [views stored their notices](no-watch-replays.md).

## The problem

When a watcher's mailbox has a gap, its node asks the views for the notices that they have kept. If they refuse, its files are replayed between two cuts.
[At full size](where-the-time-goes.md) that replay took 545 µs for each operation landed, 866,000 calls for it were put off, and it did not end while the clients lived. Nothing said why the views had refused.

So we first counted refusals by their reason, and set each scene in the simulator with one watcher (`crates/sim/src/stories/watches/gaps.rs`).

## The ways in

| Scene | Why the views refused | Cure | Replays before; after |
|---|---|---|---|
| An idle watcher's node fails | Its cut is up to two minutes old, and a view had dropped *somebody's* notice since | A view notes what it has dropped by author and shard. An idle author has lost none. | 2; 0 |
| Every view gains a few shards, but no shard moves twice | A gain made a view refuse all its shards | Notices begin by shard, and a view that gains some stays settled. | 3; 0 |
| The only view that has the notices was frozen | It made them late, so they might be from before the watch began | Each poll has the watch's first token. Anything after that is at worst a repeat. | 1; 0 |
| Seven of nine nodes restart | One refusal threw the other views' answers away | A view answers for the shards that it can, and the next is asked for the rest. | All shards; the third that no view has |
| All nodes restart | Notices are only in memory | None. The replay is bounded, as below. | |

A wiped disk, or the restart or freeze of one node, needed no replay before either, as another region has the notices. We do not know which of these ways the run at full size took. It had young views, moved shards and a slow node.

One more way did harm without any replay. The first look at a file after a restart or a move made a notice for every edit that waited in it. If that look was slow they passed for news:
with 50,000 conflicts open in one file, outlining them again took 80% of three nodes for over a minute. That look now tells nothing, since the gap says it all, and a view answers a new collector only once such looks are over.

## Why the replay did not end

| It was | It is |
|---|---|
| One call for all shards. If one node of eight put it off, the work of the others was lost. | One call for each node, two at a time. Each result is told as it comes. |
| Copied to the other regions after 2 s, while a turn may take 5 s. The first refusal ended all three. | Copied after 10 s, or when a node stops. |
| Awaited before the next poll. A slow replay so put the watcher out of its mailbox, and it needed another. | The polls go on. Later gaps join into one, and the update's token stays before the gap until that is filled. |
| On a quarter of the cores, whatever waited | It also rests while requests queue. |

A file's notices must come in order, so those that arrive for a shard in a gap wait behind it. We first had all of them wait, which makes the author of a displaced edit wait for a replay that rests.
So a notice that opens a conflict is told at once, and again in its place.

## On real processes

Six nodes and the load shared four cores of a machine that was busy with builds: `peak` at 900 a second with 1,500 clients, and all nodes killed and started again after 15 s. That is the one way in that is left.

| | Before | After |
|---|---|---|
| Processor time of replays; of the nodes in all | 12.0 s; 83 s | 9.8 s; 86 s |
| From a landing to hearing that it was displaced, p99 | 25 s | 23 s |
| Wrong answers | 0 | 0 |

**This shows no gain.** It is one run each, neither build held the rate there, and an earlier run of the old build had a p99 of 9 s. With two nodes in a region, few replays are put off, so little work was lost before.
The other ways in were counted only in the simulator.

## Not built

- **Notices on disk.** They would end the last way in. But each costs a write and a delete on the plain path, and a restarted view would also have to work out what happened in its open files since its commit.
  It only helps when all three views of a shard restart within about two minutes.
- **One replay for all authors of a file.** Watchers have different cuts, so it would have to be kept in pieces. In one profile, half of a replay's time was the search for holds that came and went.

So where no view has the notices, the cost still follows what happened in the author's files between the two cuts, and not only what the author missed.

## Wrong guesses

- We took `peer_feed` for the cost of a node that is down. With one of 18 down under load, there was no such call.
  In the run that showed it, the node had been gone for over ten minutes, which is when three others take its shards. Each has all history decoded once: 17 million operations, three times, at about 7 µs, is the 360 s that it took.
  That is inferred. It is the [known price of a move](moving-shards-unasked.md), and is as it was.
- The replay's time seemed to fall to a fifth once it rested. Work that gives way has an account of its own, which hid it from the table of calls. The replay is now counted there. Lists and outlines on a busy node still are not.
