# Making a lost disk and a replaced process safe

## The problem

A node cannot tell whether its disk is current. Its old votes may still be on their way, and its old process may only be paused.
Views and other groups' packs rest on whatever any node has called saved, so that must survive any one loss.

The protocol that we started from had random incarnations and one greeting: once greeted, a member refuses the seat's earlier
incarnations. Random ids have no order, though. A member that restarts cannot tell which of two processes is the earlier one.

## Options

| Option | Verdict |
|---|---|
| Write each greeting to disk before answering | Not built. The member may lose that disk too, and a full disk would block its peers' starts. |
| No order: believe whoever answers a call to the seat's address | Not built alone. Nothing tells a member what the third seat knows. |
| Numbered incarnations, listed in every message and merged by maximum | Built. A node with an empty disk has lost its count, so it must be able to take a higher number. A replaced process must not. |

The result is the last two together. Numbers order the incarnations, and being called at the address gives the right to a higher one.

Greeting, vote, gossip and heartbeat became one message. Each side counts changes to its streams and reports those since the last
count that the other acknowledged. Both counts start again with either incarnation, so the first report is whole: it is the
greeting, and a dead stream costs nothing after it. The writer never resends, since a holder that sees a claim beyond its own fetches.

## What was wrong, and how we knew

The safety of votes was right the first time. Deciding which of two live processes has the seat took six corrections. All came from seeded runs.

| Found by | What happened | Change |
|---|---|---|
| Stores alone, after 2,376 good seeds | A restarted node said it was ready, and lacked a pack that only a replaced process had called saved. As we read it, a member that had forgotten the greeting had voted with that process. | Votes count only with a process that has answered a call. |
| Simulator, 1 of 12,000 | By our reading of the run, the old process woke within the 750 ms in which a connection is given up. Being called on it, it took the seat back. A pack on it and on one corrupted disk was lost. | Reports said whether the successor was alive, and the old process stayed fenced if so. |
| 16 of 6,000 | That was a wrong guess. The *replaced* process could have the higher number and be alive, which kept the new one out for ever. | The successor had to say that it was being called. |
| 2 of 6,000 | Both seats of a pair were fenced, and fenced nodes made no calls. And a successor said it was ready while a member still saved packs with the old process. | Fenced nodes keep calling. A seat is ready only when every member has reached it. |
| 22 of 20,000 | A node fenced by a dead incarnation took its own good standing for its successor's. | One more condition. |
| 6 of 20,000 | A connection to the old process stayed up, so the successor was never reached. | A peer that is called by one process and answered by another dials again. |

The last change removed the cause that the second and third had worked around, and their two flags were deleted.
What remains of them is a delay: a process that a caller already knew waits 2 s before it takes a higher number.

## Two smaller decisions

**Ready means confirmed, and not only copied.** After a whole group restarts, a node may hold an acknowledged pack and not know
that it is saved. It serves only once a majority have voted for everything that it holds.

**A damaged pack that was never saved** may exist nowhere else, and peers that are catching up would wait for it for ever. Claims
never shrink within an incarnation, so the node forgets the pack and takes a new one. That is the same as a restart on an older disk, which is
already safe. The writer's own unsaved packs are served from memory, so a process never changes its stream.
