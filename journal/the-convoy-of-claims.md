# The convoy of claims

**Problem.** `peak` held 30,000 operations a second on 24 machines for 32 minutes (`eb0f3a2a`). Then the hosts took 40 to 67% of five machines, and their views fell up to 18,000 packs behind.
Changes to several files queued up, and the rate fell to 21,000. It had not recovered when the run ended, five minutes later. Most nodes were healthy, so why did they not take over?

**Method.** Each node's metrics, every 10 s, and the code. No stack was sampled after the tip, and the scene was not run again. So each finding is marked as *measured*, *read* from the code, or *inferred*.
"Healthy" means ten nodes that stayed level: five in west, two in east and three in north. Times are seconds of the run.

## 1. What grows

### A save goes through the attempts in doubt

**Measured.** The processor time of `save` rose from 4.7 to 12.6 cores. We first blamed the pending claims, but it does not follow them. It follows the lag of one node, east-5.

| Second | Pending claims | East-5's lag, in packs | A save on a healthy node |
|---|---|---|---|
| 1880 | 720 | 45 | 114 µs |
| 1960 | 5,800 | 3,800 | 160 µs |
| 1980 | 8,000 | 9,300 | 315 µs |
| 2060 | 5,200 | 10,000 | 504 µs |
| 2090 | 2,800 | 10,900 | 451 µs |
| 2110 | 5,300 | 2,700 | 131 µs |

Over the 34 samples from 1880 to 2220, its correlation is 0.41 with the pending claims and 0.85 with that lag. Between 2100 and 2110, east-5 voided 621 attempts, and the cost fell back at once.

**Read.** An attempt is *in doubt* from when one of its [witnesses](witnesses.md) has refused it until it ends (`review_doubts` in `node/src/ingest/claims/doubts.rs`).
The second witness can end it only once its view has the attempt (`give_word` in `witness.rs`). The first takes over only if the second is down, and one that lags is not.

Meanwhile every node pays on every save (`node/src/ingest/staleness.rs`):

- `Claims::in_doubt` went through all the attempts in doubt, and took four locks for each, under a lock of its own. An ordinary edit calls it once or twice. Applying packs needs the same locks.
- One attempt in doubt, on any file, shuts the short way for every edit (`check_at_once`).
- `View::begin_check` copies the whole list for each file, and sends it along if another node has that file.

**Inferred.** Those 621 were in doubt, and were the added 350 µs. That would be about 0.3 to 0.6 µs for each, which fits. No metric counts the attempts in doubt.

**Done.** `Doubts::open` goes through them once for each cut of the view, and again when a review has found one in doubt. Its test counts 600 looks for 100 saves with 600 in doubt, where the scan made 60,000. The gain in time was not measured.

**Proposed.**

- Let `check_at_once` take the short way for a file that has no pending claim, as `View::check` does. Give `Checking` only the attempts that are pending on its file.
- Count the attempts in doubt in `health/status.rs`.

### Waiting claims make calls

This is the convoy itself. The cost above is not its cause: the claims queued up before a save grew dear, and again after 2110.

**Measured,** in calls a second on all nodes:

| Second | Pending claims | `peer_other` | `peer_trial` | `peer_conflicts` |
|---|---|---|---|---|
| 1820 | 680 | 8,600 | 6,500 | 2,800 |
| 1980 | 8,400 | 45,700 | 20,400 | 13,500 |

The three together went from 2.9 to 7.5 cores. The processor time of one call did not rise. From 1970 to 2050 the nodes used 85 of their 192 cores, so the cluster was mostly waiting.

**Read,** in `Driver::make` (`driver.rs`):

- An attempt that waits for younger rivals is tried again every 500 ms. One that defers to older ones is tried every 100 ms, and after 500 ms it is voided and made anew. So the calls grow with the number of claims that wait.
- After each vain wait, `call_for_ends` calls both witnesses of every rival. Waiters for one rival do not share those calls, which count as `peer_other`.
- `note_deferral` (`deferring.rs`) wakes every driver on the node that waits for a rival, whichever attempt the word is about. That is the waiters times the deferrals. Drivers are tasks of their own, so no call is charged for it.
- A lagging witness declines at once, but only from 32 packs behind with a backlog, or 256 without. Short of that, `seal_publish` waits up to 5 s for its view.

**Inferred.** Attempts that a lagging node drove or witnessed were the heads of the queues, and each waiter held up its own rivals in turn. We have no record of who waited for whom. We did not trace the rise of `peer_conflicts`.

**Proposed.** Keep lagging seats from being witnesses (see below). Collect `Awaited` into one call for each node and round. Give each attempt its own `Notify` in `Deferrals`.
Letting a lagging witness refuse an attempt that its view lacks would end doubts soonest. That changes the protocol, and needs the model first.

## 2. Why calls keep going to a view that lags

**Measured,** from 1970 to 2050. East-5 was sent 859 trials a second, and failed them all. Its level neighbours got 630 to 860, so it was not avoided at all.
It also got 3,600 `peer_other` calls a second, against their 1,400 to 1,700, and took 454 ms over those that it answered, against about 45.

It failed nearly all calls for watches too: 12 of 13 `peer_notices` a second, and 39 of 39 `peer_recall`. So it did not go on *serving* watchers, as we first thought. But those 13 calls cost 0.87 of its 2.4 cores. On north-5, 21 cost 2.06 of 3.1.

**Read.**

- **A quick refusal counts as a quick answer.** `handle_within_memory` (`rpc/peers.rs`) refuses at once with `Behind`. `Peers::call_timed` notes only how long that took, so `Lateness` finds the node prompt, and it stays first in `in_order_to_ask`.
  The call then goes on to another region, so a trial loses little by that.
- **The same figure orders the witnesses.** So those refusals wipe out what `ask_witnesses` has noted of a slow one. And `choose_witnesses` passes over a group only if a seat is down. A late seat is put second, but is still a witness.
- **`Ask::Notices` escapes the refusal,** as the collector sends it with an empty token (`Collector::call` in `mail/collector.rs`). `choose_sources` goes by distance, and leaves a node only once it has failed.
- **A probe makes the lagging view work.** Each collector probes a failed node a second after the last try. If the view has the probe's cut, or there is none, `hand_over` (`mail/source.rs`) calls `make_notices_by` for all that the view has applied.
  That is the reducing which `views/upkeep.rs` puts off while there is a backlog.

**Inferred.** That reducing is what `peer_notices` was charged for, and it took cores from applying. It would have had to be done later in any case.

**Proposed.**

- In `call_timed`, count `Behind` as the latest of answers. The probe every 200 ms brings the node back.
- In `choose_witnesses`, prefer a group in which no seat is avoided.
- In `hand_over`, refuse a collector that has no place while the view has a backlog, if there is another region.

Each moves load to other regions, which has [caused storms before](slow-nodes.md). They need a run with starved nodes.

## 3. Why a lagging node's pressure reads 0

**Measured,** over all nodes from 1850 to 2200:

| Lag, in packs | Samples | With a pressure of 0 |
|---|---|---|
| 100 to 1,000 | 76 | 5 |
| 1,000 to 2,000 | 26 | 13 |
| More | 58 | 55 |

Clients still sent east-5 385 saves a second, and it refused them all.

**Read.** The pressure follows how long work waits (`Window::steer` in `scheduler/window.rs`). The lag is no input. `Service::receive` (`rpc/clients.rs`) turns clients away *before* the door when the view is far behind,
and the waits of saves and of the view are noted only for calls that are answered. With fewer than 16 calls in hand, the queues behind the door count as nothing. So a node that refuses everything looks idle.

**Inferred.** By itself this cost little, as the refusal also sends clients away. But the node's pressure is 0 as soon as it is level, so all its clients can come back at once. North-7 went back and forth between 0 and 1.

**Proposed.** Tell the door when `receive` refuses for lag, and have `Window::steer` count that as a wait past the target, however few calls are in hand. The pressure then falls at its usual pace once the view is level.
