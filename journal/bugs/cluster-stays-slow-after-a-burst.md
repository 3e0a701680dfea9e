# A cluster stays slow after a burst

Area: Watches and history

**Found by** a tester of overload. **Ended** by [the admission window](../admission-window.md), after [one fix](clients-without-retries-wait-their-turn.md) and the attempt below, none of which was kept.

**Test.** `watches/cluster-returns-to-its-pace-after-a-burst.py`.

**How it was looked at.** That script's scene ran with a count of the calls by kind and outcome, and with `perf`. The machine was busy, and each variant ran once, so only large differences mean anything.
Two states feed themselves.

- **Until the burst's clients give up, writes are tried and refused.** Thousands are in hand, the nodes' own messages come late, and nearly all end in `no_majority`: up to 3,700 a second, against under 300 that were saved.
  The admission delay cannot slow them. It is counted from a call's first try and stops at 10 s, so an old call gets in at once, every time. Each retry also fetches the layout again.
- **Afterwards, watchers catch up.** Each of 2,500 makes one query of all that has been contested since its cut. A node served about 5 a second. It searched for each *before* its turn, refused the turn after 5 s,
  and two other regions then did the same: 19% of the nodes' time. A waiting query also counts as 256 KiB of its key's share. With that, nodes refused about 7,000 calls a second on arrival.
  None of this is new work, so the admission delay stays near 10 s and holds back only the edits.

**What was tried.** The steady load is 300 a second.

| Variant, each with those above it | Landed a second in the burst | 40 to 55 s after it |
|---|---|---|
| None, in runs whose nodes had less of their cores | 90 to 270 | 50 to 130 |
| A long search takes its turn first, and another region is asked only after 6 s | 3 to 75 | 100 to 140 |
| Sweeps have shares of their own | 5 to 40 | 110 to 170 |
| Watchers' calls wait like new work, and lists run at a low priority | 5 to 25 | 160 to 200 |

None recovered. The second takes away a bound that had happened to limit the writes in hand, which rose from 3,000 to 10,000 on a node.
The first guess was that early renewals of claims were the load. They were under a tenth of the calls, and most were turned away cheaply.

**What was left to try.** Bound the writes in hand by the cores, and refuse the rest before any check. Have a retry wait out the admission delay afresh. Spare a watcher its first catch-up where the node still has every notice.
