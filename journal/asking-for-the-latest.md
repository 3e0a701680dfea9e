# Asking what has been acknowledged

## The problem

`latest` asks a majority of every group's seats. It gave each 600 ms, and then went on without them and said nothing. On starved cores the
history check found 2 of 447 answers that lacked an acknowledged operation, with nothing cut off.

## Options

| Option | Why not |
|---|---|
| Only report the gap | An overloaded cluster would still give old answers, with a note |
| Always fail, as a backup does | A region that is cut off could read nothing without a token |
| A longer fixed wait | Every command in a cut would pay it, for the whole cut |
| Wait while the connection has heartbeats | A starved process sends none. Its link is silent after 750 ms, just as in a cut. |
| **Wait until the link has been silent for 5 s** | Chosen. The silence is the link's and not the call's, so only the first seconds of a cut are slow. A refused connection ends the wait at once. |

Only the last was built. The slowest of the two bad calls took 2.5 s, and 5 s is twice that. No wait tells a stall from a cut, so the answer also says when it is incomplete.

A longer wait means that clients hedge the call, perhaps to a node across the cut. That node would join its packs to a token from the other side, and nobody could
serve the result. So an incomplete answer is given only by a node that has the caller's token. This was found by reading.
