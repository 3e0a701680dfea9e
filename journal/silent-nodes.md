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

**What this gives up.** A node that keeps answering, but slowly, as with a slow disk, has only one call in twenty hedged until two
seconds have passed. Ranking nodes by their recent latency would move writes off it, and is not built.
