# A change's look comes with its votes

## The problem

A rate holds only if its p99 is under 500 ms. Changes to several files are 8% of the load, so they set that p99. Each took three round trips: one to save its attempt, one to look for rivals, and one for a witness's `Publish`.
From the far region that is 300 ms before any queue, and each of the three also waits for ticks, syncs and the view. An idle cluster had a p99 of 370 to 410 ms.

## The choice

The seat that votes for a pack says in the same answer what else it holds. In a cluster of one group, that is all that a look would find, so the driver uses it. [Packs that cross](../docs/replication.md#packs-that-cross) has the rule and its proof.
An attempt that lingers for its change to be made again now ends in the pack of its successor. Its `Void` used to travel during the look.

`peak` at 1,000 a second for 10 s, on three nodes with round trips of 60, 100 and 150 ms, on a busy machine. The builds took turns.

| | Before | After |
|---|---|---|
| p99 of all operations, ms | 410; 367 | 281; 248 |
| The same in the far region | 438; 403 | 307; 295 |
| p99 of changes to several files | 864; 741 | 573; 508 |
| Operations that were held | 224; 234 | 177; 149 |

Fewer are held because a change is pending for a shorter time. The lingering attempt's gain was not measured alone.

## A wrong guess

We first meant to take only the voter's answer. That is sound between two attempts that both do so. But an ordinary look finds only what has been *acknowledged*, and a writer does not know its pack to be saved while the vote is on its way.
So a rival could be saved on the two other seats, ask the writer and the third seat, and miss the attempt, while the vote missed the rival. That rival's question carries its claims, so the writer now counts all that any seat has claimed.

## Options

All but the choice were only reasoned.

| Option | Why not |
|---|---|
| The first witness looks and tries, as it has the pack half a round trip sooner. It works for any number of groups. | The driver would have asked it before any trial. If it then died, a stale attempt could be neither published nor voided: one fault would block every rival. |
| The driver asks after a trial with no look, and the witness checks for rivals | The same, unless each driver can learn whether its rival has seen it. |
| Every look waits for writers' unsaved packs too | It is the simpler proof. But with full disks `latest` would be incomplete, and a backup refused. |
| Seats stamp each pack and each report with a logical clock, and a look needs reports with a later stamp than its pack's | It would give any number of groups the same gain. It needs a clock that survives a lost disk, and a second figure for each group in every message of the feed. |
| All claims go to one group | Three nodes would drive every change of a large cluster. |

## Rivals wait without a `Void`

The slowest changes were then those that met an older rival. Each voided its attempt, waited, and saved another, mostly to find itself stale. Meanwhile it showed as held.
Now its driver only promises the rival's driver to wait (`ingest/claims/deferring.rs`). Only a driver can have its attempt published, so the promise needs no disk, and dies with the driver.
This holds for any number of groups. The same load on 10,000 files, in turns:

| p99, ms | With a `Void` | Deferring |
|---|---|---|
| Changes to several files | 385; 524; 483 | 786; 416; 371 |
| Decisions | 315; 444; 489 | 598; 287; 270 |
| Edits of one file, which neither affects | 127; 134; 136 | 541; 137; 134 |

The host stalled the first run on the right. Two earlier runs of that build gave 389 and 340 for changes. The older rival gains nothing: in the simulator it landed after 245 ms, against 235.
Both builds also use the votes for the look that follows a `Withdraw`, and try a claim with no call if the driver has all its files. The latter saves 28 of a change's 1,924 allocations. The former was not measured.

A merge passes its gate again after it has deferred, as the rival may have merged the same work.

## Several groups

A cluster of several groups still took three round trips, and the look added about three ticks of the feed. A pack is saved in two regions of three, so any two packs share a region. Each of the two seats now asks its own region,
once it has the pack. That needs no clock, and adds one call for each pack that has an attempt. [The rule and its proof](../docs/replication.md#a-seat-of-each-group-in-each-of-three-regions) are beside the first.

In the simulator, with 80 ms each way, an edit takes 240 ms. A change took 730 on six nodes, and now takes under 600.

The wrong guess above came back in a new form. A rival that cannot glance asks a majority, which may be the writer, whose vote is on its way, and a seat that lacks the pack. Here the rival's question does not reach the writer's own group.
So a claim's look now also waits for the packs that a seat holds unsaved. `latest` does not, so full disks still refuse no backup. They can now stop changes, while some group can save nothing. On six real nodes under load:

| Of one group's three seats | Changes to several files | Edits of one file |
|---|---|---|
| All fill, in turn or at once | Went on, in one run each. They would stop if two seats were left with unsaved packs. | Go on |
| One is full, and another dies | Stop until that is repaired, unless their glances need no dead seat and they meet no stalled rival. Yet `latest` is complete. Retiring the group does not help. | Go on |
| Two die | The same, and `latest` is incomplete | Go on |

The second is a known issue. A writer could give up the glances of a pack that has stalled, and say so in its answers; no look would then wait for that pack. This is not built.

Sixty random orders of late messages passed with that wait left out, and also with the second region's answer ignored. Two orders that were written from the proof catch both.

| Option | Why not |
|---|---|
| Each writer promises to stamp nothing earlier, and a look waits for all of them | One silent writer stops it, and a clock that steps back breaks it. |
| The seat calls its seven neighbours | It saves a tick, for four times the feed's packets. |
| A failing attempt tells its rivals before its `Void` is saved | Half of the waits are for a rival that lands, so the p99 would hardly move. |

## A convoy

On separate machines at 18,000 a second, changes took up to 16 s, and were still ending 20 s after the load, a few a second. Our first guess was a chain of rivals, as the busiest project has some thirty pending at once.
But there, edits of one file make a change stale faster than rivals come, and a stale change ends at once.

The exception was the cause. A change that moves a file told its driver that it would be made again, since it can take along files that are new in a moved directory. That is a quarter of the changes of `peak`.
When one was stale for any other reason, it waited for every older rival, lingered, and was held only by a second attempt. It kept all younger rivals waiting for those six round trips. Its client now says that it can only follow.

| `peak` at 500 a second on 500 files and six nodes; one run each, on a crowded machine | Before | With both this and the glance |
|---|---|---|
| Held | 765 of 4,785 | 619 of 4,982 |
| Trials asked of other nodes, for each operation | 0.15 | 0.11 |

The times of those runs say nothing, as the machine's load differed.

## What is left

- Changes that really are made again still take turns on a busy line.
- Several groups still take three round trips unless each has one seat in each of three regions, and while a node of the two regions is down. So does one group with a copy.
- A change with a condition takes three, and one more for its witness's own look.
