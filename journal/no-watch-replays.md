# No watch replays

## The problem

The benchmark's authors were told from their mailbox. Python, MCP, HTTP and the command line used the mailbox only to wake up, and then had their files replayed between two cuts at every node.
So no run at full size had paid for what a real agent does. With 300 Python agents on one file at 600 edits a second, replays took over 80% of all calls' time, and three held edits in four were not told within 10 s.

And notices were only in memory. A rolling restart, a rebalance or a heal sent every watcher to a replay, which grew dearer while it waited. [Each way in had been narrowed](what-a-watcher-missed.md), and the next showed.

## A token that is exact and prompt

The interfaces replayed because their token promises no gap and no repeat, at any node. A plain cut can promise that only once every view has passed it.

| | A notice waits for | One slow view | Why not |
|---|---|---|---|
| Replay between two cuts | The replay | Holds up everyone | The problem |
| A token that lags | Nothing | Nothing | Over HTTP it repeats the same notices at full speed until the cut moves on. |
| Hold each notice until all views have passed it | A round of the region: 0.3 to 4 s | Holds up every notice of the region | Deciders would come late just when a node is slow. |
| **A token that lags, and names what was told beyond it** | Nothing | Nothing, for 64 notices | Chosen. The token is about twice as long. |

Only the last was built. A notice is named by a hash of what it says, which is the same in every view. The token's text starts with a cut that has all that was told, so it still works wherever a token does.

## Stored notices

A view appends each notice to a log, with a row for each addressee by tick. Whole notices in the table would have doubled what the hot file's node compacts (counted, not built).
A gap is now the same call as `status` makes: one's own notices between two cuts. That replaced a second kind of recall, the guess whether a view was young, and the indexes of the ring.

One look at a file takes in several packs, so a notice is only known to have become true between two cuts. It keeps the first pack of each stream that its look took in. A cut with none of those is before it, and a cut with the whole look is after it.
For a cut between, the file is read there. That is one read, whatever the cut's age. We first meant to take the look's own packs as its cause. That loses a notice: a cut may have the rival's pack and lack the held edit's, which an earlier look took in.

| After | The view |
|---|---|
| A restart | Gives its index each file that has changed as it was when its notices ended, and looks as usual. Saving the index would have cost a write and a delete for each conflict. |
| A gain of shards | Does the same from 15 s before. A connected watcher's cursor is moved on at its node before it is sent to the views, so it is younger than that. |
| Being built | Makes no notices of the past, and says so. Another region answers, or else the time before is replayed. |

A look adds its packs at once, so it can miss a hold that came and went among them, which the replay found. It now also steps through them, if it has at most 64 links, its track is light or newly loaded, and two packs have unclaimed edits.
Without the last condition, a test of contended moves reduced four times the patches that it allows.

## What it gained

Four cores of a machine that was busy with builds, one run each. "Before" is from the release build of 0.6.0, and "after" from the release or the `quick` profile.

| | Before | After |
|---|---|---|
| Python agents on the hot file: the watches' share of the calls' time | 82 to 88%, at 600 a second | 10.7% at 400 a second, and 15.8% at 540, which was all that the agents' core could make. 20% when they were starved. The aim of 10% at 1,000 is missed. |
| Held edits not told | 75 to 89% in 10 s | None of 5,811 in 2 s, in those three runs |
| 3,000 watchers, 45 to 60 s after a rolling restart: calls for replays | 840 to 1,340 | None, and no replay in the whole run |
| The same after a rebalance | 860 to 1,250 | The same |
| The same after a `regional` heal | 4,290 to 5,230 | 25 scans of stored notices, and no replay |

In the simulator an answer is one call, and an idle watcher costs one call and 171 bytes in two minutes, on three nodes.
In a profile of the hot file, storing notices took 0.2% of the nodes' time. An answer costs about 300 µs, most of which we take to be the outline of its conflict and the write to the socket.

## What it costs, and what is left

- A notice takes about 300 bytes of the view's disk for good, by counting its fields.
- If the region's view lacks a token's notices, the other regions are asked first, for up to 3 s each. That is so for every working copy's first `status` or `sync` after an upgrade.
- Notices follow one view's order. A hold that ends with no decision, and that the view never had or had only within one large look, leaves none. A watcher that was told `held` by another view then never hears `decided`.
  In the random test of views that was 3 of 625 cuts. No edit that still waits was ever missed.
- A scope's step is an eighth of what it lacks. A fixed step was tried first, but each step walks its files' links back from the present, so the whole would cost the square of the backlog.
