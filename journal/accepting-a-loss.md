# When saved packs are gone

## The problem

Six nodes that were put back from snapshots 2 s apart stayed `starting` for ever: packs in one group rested on packs that the other no longer had. Nothing said so, and
nothing could be exported. A group that had lost packs which nothing rested on was `ready` with no alarm. And the one alarm that did exist could never be cleared.

## Finding out

A store alone cannot tell that its disk is old. But views remember. So a node doubts any pack that a view has and no store has named, and any that a view has waited for
through a whole second. It asks the group's holders, and believes the loss when all the seats are ready and twice say that they lack it.

Tokens from clients would reveal more losses. We left them out, since any client could then stop the cluster with a forged one.

While packs are missing the cluster takes no writes. A view that has the lost packs would otherwise go on sealing work that rests on them, and all of that would be
acknowledged and later given up.

## Going on

| Option | Verdict |
|---|---|
| Export the whole cut, and restore it into a new cluster | It works, and stays possible. But a lost `regional` region often loses a few packs that nothing rests on, and that would mean an outage and new tokens for everyone. |
| Fill the gap with empty packs | Later operations would be applied without their parents, and a number would name two contents if the real pack turned up. |
| The admin lists where every stream ends | Finding where a stream first rests on the loss means reading it, and a dead stream may be 50 GB. |
| **The admin names only the missing packs, and views work out the rest** | Chosen |

What a pack rests on is closed, so a pack that depends on a lost one, however indirectly, names it itself. A view needs only to look at the next pack of each stream.

The accepted loss is part of the layout, so it is voted on, signed and spread like any change. The layout's released shape had no room for it, and released clients verify
its signature. It is therefore written as a removed node with a special name. A second document would have been tidier, but a node that starts on an empty disk from a
current layout would have had no reason to fetch it.

## What is left

- The packs that are given up with the lost ones stay on the disks. Most of their operations have all their parents, and could be sent again. Nothing does that.
- A running node whose own stream is given up must be restarted, as a process has one stream.
