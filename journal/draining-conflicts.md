# Making conflicts drain

## The problem

Reduction makes replicas agree, but nothing in it makes conflicts end. The first version of the clients' rules
passed the small cases and then failed both fleet tests (`crates/edit/tests/cases/fleet.rs`): with 300 agents the
held edits outgrew what one read can report, and two bots went on answering each other after the load had stopped,
with 57 and 86 edits open on alternate ticks.

The fleet is three in-memory regions and ticks of 50 ms. 1,000 edits a second go to a 3,000-line file, four in five
of them to eight places of 40 lines. All figures are from one seed, in simulated time.

## What a drop keeps

A drop needs the edits that it keeps, and it is the deepest edit of its track. So it pulls its region's winners
into every other region's tree, and displaces what was built there. The answers to that are deeper still.

With operations landing in one tick, and seen elsewhere in two:

| A drop keeps | Authors always withdraw | Authors take half of their held edits |
|---|---|---|
| Every contender in the tree | 41 to 44 open, drained in 550 ms | Did not finish. With places of 100 lines it passed 2,500 open. |
| The first contender in the tree | 41 open, 400 ms | Did not finish |
| Nothing | 32 to 35 open, 250 ms | 141 to 176 open, 800 ms. With places of 100 lines, 31 to 33. |

With no extra delay between regions, keeping every rival and keeping none both left 12 to 14 open, so the harm
comes from regions that disagree for a moment.

Keeping is there so that opposite decisions cannot drop both sides. That matters when someone chose the edit in the
tree, and when an edit is dropped because its text is already there. Those drops keep. A withdrawal, and the drop
of a lost decision, keep nothing. The price: two authors who each see their own edit held, and each withdraw, leave
neither edit.

## What did not help

- **Waiting for regions to agree before deciding.** This was my first guess. Waiting 100 ms left 350 to 413 open
  rather than 141 to 176, and 200 ms left 476 to 676.
- **Taking every held edit.** It passed 2,500 open within two seconds, even with drops that keep nothing. A place
  can only take so many edits in a round trip, so some must be withdrawn or merged.
- **Bots that sit out at random when they see a rival's decision.** It made no clear difference, and is not in the product.

## Two faults of the test

With one fixed latency, each region extended its own chain by exactly one edit a tick, and the tie between them
never broke. Real latencies vary, so operations now land in one or two ticks. The rule itself has no other way to
end such a tie.

With that longer latency the 300 agents' conflicts grew again, past 500 open in two seconds. The test's authors were
breaking the rules: they decided again while their last decision was in flight, and decided an edit and its attempt
apart. With one draft in flight for each author, and `take` refusing to repeat a decision whose subject is settled,
103 to 114 edits are open and they drain in 400 ms.

## Where absorbed lines go

Appenders all want a file's last gap, so a decision that puts held blocks there must race them, and may lose. But
the winner of a contest also made a gap *above* its lines, which no appender wants. Held blocks and the winner's are
concurrent, so either order is right. At the end of a file they go above, and the decision contends only with other
decisions on the same conflict. I did not build the other placement, so there is no figure for it.

With no pause between appends, 1,200 agents landed 6,276 a simulated second absorbing each other with chance 2/n,
and 5,216 with two bots.

## A loss that a test found

Keeping the end of a held chain settled the edits under it, and applied only those of their hunks that it was built
on, since only those were in its sides. Their other hunks were lost. Sides now show an open edit whole.

## A review of those changes to the test

Each change was taken back in turn, by a model that had not written the test.

| Taken back | Result | Now |
|---|---|---|
| Appenders think for 8 ticks | Passes without, at three times the rate | No thinking |
| One decision in flight | Passes without: 110 to 117 open. The fix to `take` was enough. | Kept, as it is the documented rule |
| Latency varies, 300 agents | Passes with a fixed 1 tick (80 to 96 open) and a fixed 2 (313 to 326) | Run with a fixed tick too |
| Latency varies, 1,200 appenders | **Fails** with a fixed tick: 1,127, 2,549, 3,962 and 5,336 open at each 750 ms, and 1,720 with two bots. Neither run ended within 100 s of real time. | [Fixed](#ending-the-tie), and the test is unchanged |

So the tie was a fault of the rules and not of the test. It needs little variation to end, but more than none:
with one landing in 20 a tick late, open edits reached 1,888, and drained in 400 ms. With that, and with one in 5, the absorbing
appenders drained but failed the test's check that open edits stay level. Both passed with two bots. These runs kept the thinking time.

Real processes did not show it. With three nodes, three equal round trips of 70 ms, and 600 agents appending 900 lines a second for 20 s, at most
32 conflicts were open, and they drained in 722 ms. That was one run, on a loaded machine, which adds variation of its own.

## Ending the tie

Depth works as a clock, and in lockstep every region's clock ticks at once, so each sees its own a step ahead. One step of lag is enough for good: the
lagging region's edits then tie with the leader's older ones, and lose by their stamps. So a region must skip a step, or take two.

**Skipping.** An append spends the last gap, so it always deepens the chain, unless it can never apply. One that also keeps the rival chain cannot, and it names
no deeper parent. The region's decisions must wait too, as each is deeper than what it settles. One in sixteen goes on, or a rival chain that has ended would stop the file.

| Who pauses | Lockstep, 1,200 absorbing appenders | One or two ticks |
|---|---|---|
| The region whose chain began later, for any chain | Drained, on the one seed tried | 4,540 appends a second, from 6,276 |
| The same, for chains of four | Did not end on one seed of three. Once the chain's start is absorbed, each region takes its own for the older. | 6,276 |
| One tip in four, by its id, for a rival side with six runs of lines | Six seeds of six | 5,342; one seed failed the check that open edits stay level. Absorbed lines made short chains look long. |
| The same, if the chains parted 16 runs of gaps ago | Five of six stayed level | Five of six |
| **8 runs** | Six of six; 8,150 to 10,150 a second | Six of six; 5,600 to 6,700 |

The last row was chosen on those same six seeds, and the level check is noisy, so others may fail it. All of these that ended drained within 400 ms.

**Leaping.** Pausing needs every appender to read every conflict, which real ones do not, and it did not help two bots, whose decisions keep the clock going. But a bot
does see the tie, and can send a chain of empty edits in one batch. With 60 appends a tick that read no conflicts, the held chain passed 30 lines without
that, and stayed at 10 with it, for one bot and for three, on six seeds. I first watched for one conflict that stayed open, and it never fired: an edit built on a settled
one is filed under that one's right, so the id changes each round. Real processes have never shown the tie, so the leap has ended none there.
