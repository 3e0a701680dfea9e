# Contended directory moves keep a cluster down after its faults

Area: Whole changes

**Found by** a tester who checked a record against the promises, in three runs. Twelve nodes shared five cores, with 76 clients that resend what is not confirmed. Four of those moved one directory of about 60 files, or added to it.
Writes fell from about 60 a second to under 0.5, and were still there 130 s after the last fault. The cluster recovered once the clients were stopped, and had lost nothing. With no moves, or a third of the load, it did not happen.

**Cause.** Not established. A profile suggests that drivers repeat whole trials of wide claims while they wait for rivals.

By reading, there was one loop. A witness tries an old attempt again, up to three times, and went on after the attempt had ended. Trials were never called off, and up to 32 ran at once on a node. So each slow attempt made the next slower.

**Fix.** That loop is closed: a witness stops once the attempt has ended, a trial is dropped with its caller, and wide trials take turns, one for each core.

**That was not enough, and the bug is open.** In one run of the tester's load, with the `quick` profile on four cores, writes fell from about 60 a second to 3, and were still there 25 s after the last fault. No move landed after the first 40 s. We took no profile of that run.

**Smaller loads have not shown the collapse.** Both had twelve nodes, four movers that resend, and no fault. Each figure is of one run.

| Load | Result |
|---|---|
| Four cores, 60 files that grew to about 200, and twelve other writers | Moves fell from 18 to about 2 in five seconds, over about 110 moves. Other writes kept their pace. |
| Two cores, 300 or 1,000 files, a timeout of 1 s | Moves went on landing every few seconds. Most lists of the directory timed out. |

So a move costs more with each earlier move of its files. At the end of the first run, trials for peers took a quarter of the nodes' processor time, in 378 calls for a handful of moves.
A driver tries its whole claim again every 100 ms while it defers, and every 500 ms while it waits. To try only what has changed would cut that, and was not attempted.

**Test.** None, as no short load has shown it.
