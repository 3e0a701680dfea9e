# Silent nodes, slow nodes and hedges

**Problem.** A frozen or cut-off node may stall a request for a second at most, and traffic must resume soon after a heal. But
an overloaded node is slow too, and treating it as dead makes things worse. The figures below come from tests on a paused clock
(`crates/net/tests`, `crates/client/tests`), so they are exact, and say nothing about real sockets.

## Connections

Options weighed, of which only the last was built:

- *Leave it to TCP.* Its retransmissions back off, so after a long cut a connection stays dead for many seconds past the heal.
- *Close after a second of silence.* A long poll, a large upload or a starved process would lose its connection each time, and
  never finish.
- *Ping.* A ping queues behind a 64 MiB frame, with the same result.
- *Heartbeats from the server, and a second connection beside the first.* A server that is receiving or running a call, and has
  sent nothing for 250 ms, sends a heartbeat. After three silent ticks the link fails new calls at once and dials every 500 ms,
  and keeps whichever connection shows life first. A wrong suspicion costs a handshake and some refused calls, and the calls in hand
  go on unless the new connection answers before the old.

With a round trip of 100 ms and cuts of 1.5 to 60 s, calls resume within a second of the heal. A call of 60 s keeps its one
connection. An idle connection sends nothing and sets no timer, which matters with 1,000 nodes.

## Hedges

A call goes to a second node after 200 ms. Done blindly, a cluster that takes 500 ms for everything would get every call three
times. So a hedge against a node that is answering other calls is paid for from a budget that earns one for every twenty calls,
and a hedge against a node that answers nothing is free. With every node at 500 ms, 10,000 calls are sent fewer than 11,500 times.
A silent node is asked last for two seconds, by when its link has noticed: five reads of a frozen node's shard take 205 ms in all.

**A wrong first version** judged once, at 200 ms, by whether the node had answered anything since the call began. A node that
freezes under load has always just answered something, so the calls in hand looked like overload, used up the budget, and the rest
waited. It was found by reading the code. A test with 1,000 calls in hand then stalled for 2,201 ms. A hedge that is held now looks
again every 50 ms, and that test's longest stall is under 300 ms.

**What this gives up.** A node that keeps answering, but slowly, as with a slow disk, has only one read in twenty hedged until two
seconds have passed, and no write.

## Under load

On separate machines a killed node stalled operations for 1.3 s, and left a backlog of 12 s. A stall runs from when an operation was due, so it includes the wait for a free client. The peak
load has one client for each 314 ms of operations: once they take longer, a backlog grows. We tried kills and freezes on six one-core nodes at 3,000 a second, with clients' calls to other regions delayed too.

| Cause | Change |
|---|---|
| Writes were hedged against nodes that were only slow | Silence is 200 ms with no answer of that kind. A slow node's writes are not hedged for 2 s. Clients compare two writers' recent times, each with its own margin of 3 to 48 ms, so a slow one loses its writers by degrees. |
| Every 5 s a frozen node's link gave up and began afresh, and calls then waited on it for a second. The slowest operation took 680 ms in that second, against 228 two seconds before. | A link that is still wanted stays silent while it dials |
| A restarted node passed on every request until it had caught up | It refuses those of clients that have a choice. Passed on: 1,388 before, 278 after. |
| Then all its clients came back at once, with keys to prove and a cold cache. The stall was 1,006 ms, at the restart and not at the kill. | One call in 100 ms probes it, and clients return over 5 s. The stall was 324 ms. |
| All of a dead node's writers moved to the next node | Second choices differ |

A freeze stalled 565 and 698 ms. One earlier run had 1,544 ms, two seconds after the node woke and with the cores idle; we suspect the shared disk, and it did not come again.
Four more runs, with clients not delayed, gave 538 to 1,063 ms, and in two of the three that we split by region the farthest was the slowest. By the code, its seat fetches the frozen writer's
last packs from the nearest holder, which is that writer, and waited 700 ms. At 300 ms, eight runs gave 473 to 618 six times, 841 and 3,637. In those two every region was slow alike, so we blame the shared machine, without proof.
The goal of 300 ms is out of reach for a freeze: 200 ms of silence, then a round trip each to prove the key, to read and to read back in another region.

We expected proving keys to matter, and did not batch it. Spread over the return it did not show at 940 keys; it has not been tried at 9,420.

**A wrong step.** With slow writes no longer hedged, a cut-off region's `behind`, which comes after a second, counted as an answer and kept its writes there: p99 to acknowledge went from 274 to 1,081 ms. It is no answer now, and that p99 is 113 ms. The longest stall in that 8 s cut, with clients that reach every region, fell from 3.5 s to 725 ms.

## The thaw

At the peak on separate machines, a freeze of 8 s stalled operations for 1.2 and 2.3 s, and both times the worst came after the node woke. A woken node answers promptly, so nothing
hedges against it, and for some seconds all its answers are old. We logged every wait of over 15 ms in every node, and found four causes.

| Cause | Stall | Change |
|---|---|---|
| The region's views went back to its store, which said at once that it had nothing new. Only a comparison with the other holders, half a second later, sent them away, and for just 2 s. | 1 s, in every view of the region | A store that lacks 16 packs which the view has says so, and the view leaves at once. To refuse would have starved a cut-off region of the streams that the store does have. |
| A child sent before its parent was looked for in the woken node's index, which said at once that there was no such parent | 2 s | Polls carry the asking view's cut |
| A look-up that fell back to another region needed a new connection, and the child waited for it though its parent had come | 300 to 500 ms | The parent's arrival ends the look-up |
| Writes waited for its view, once that was under 256 packs behind | Up to 1 s | It refuses them from 32 packs, if the client has a choice |

Our first guess was the last of these alone. With only that and the second changed, three freezes stalled for 0.7, 0.7 and 1.6 s. The writes that we still saw waiting there were the load's duplicates,
which name their node.

## Both sides of a cut

A test of a revocation during a cut failed 3 times in 40 on starved cores. The command line first asks for the latest cut. In a cut that takes 5 s, so the client also
asked the other regions, and both sides gave up on each other at the same instant. If the far side's answer won, its token kept the client on that side, and the
revocation was written there. No promise was broken, but a user in the majority would have worked in the cut-off region's tree. An incomplete answer from another
region now waits 2 s for the client's own. The test then passed 60 times of 60.
