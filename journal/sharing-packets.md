# Sharing packets

## The problem

On separate machines, a node at the peak was 40% busy, and more than half of that was not the product's work. Of its four cores, the network's
tunnel took 11%, sockets 4%, parking and waking threads 5%, and going in and out of idle 4%. All of those grow with packets, not bytes. The node took
8,000 packets a second, and two thirds came from clients, about one and a half calls in each.

A connection already sent all that was ready in one write. But a call takes less time to send than the next takes to come, so little ever was.

## The options

| Who waits | Why not, or the result |
|---|---|
| The node, before it answers | It does not know whether anything else is coming, and its requests still arrive one by one. Not built. |
| A client, while another call is unanswered, as TCP does | It would slow 64 writers on one machine, whose whole landing takes 6 ms. Not built. |
| A client, by a share of the time that its writes take | Needs an average for each process, and a rule for lone callers. Not built. |
| **A client, by how many calls its process has in flight:** 1 ms for each hundred, and 3 at most | Kept. One counter covers all three cases: calls in flight are rate times delay, so it waits when calls come thick, when they take long anyway, and when the cluster is overloaded. |

Calls that arrive together are answered together, so the node's writes fell too, with no change there but a buffer of 56 KiB for 32.

## The figures

18 machines of two cores, 1.5 million files, one run each on the same machines. Busy is the mean over the machines, tunnel included.

| | Offered | Packets into a node of the busiest region | Busy | Of that, the kernel | Nodes' own cores |
|---|---|---|---|---|---|
| `bec1916` | 20,000 | 5,000 to 7,000 a second | 66% | 34% | 14.2 |
| With the wait | 20,000 | 3,000 to 4,000 | 54% | 27% | 12.5 |
| With the wait | 30,000 | 3,000 to 4,000 | 68% | 28% | 17.1 |

The kernel's share no longer grows with the rate, and 36 cores carry the peak on a young repository.

The price is three waits in a landing. On 96 cores the median went from 75 ms to 80. The p99 beyond the round trip was 51 ms in the first minute without it,
and 41 ms in the first seconds with it, on other machines and a newer build, so we cannot say that it helps there.

## Wrong guesses

- We expected the bytes of whole-file reads to be the cost, and planned to send a read-back as a difference. The profile had encryption and copying at under 2% of a node.
- Seconds with a p99 near 300 ms looked like TCP's 200 ms retransmission. The machines' counters showed no timeout after the start. Timing each wait in the
  nodes put nearly all of them on one or two machines with slow hosts, above all while their views committed.

A program with one key, or a few, never waits. 9,420 processes of one key each would gain nothing, and were not measured.
