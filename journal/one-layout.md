# Agreeing on the layout

## The problem

Nodes compared layouts by version alone. Two admins at once, or on two sides of a cut, made two layouts with one number, and no node ever looked again. A region then
answered "not found" for acknowledged files while every node was `ready`.

## Options

| Option | Verdict |
|---|---|
| Order layouts by version and hash, and let the greater win | The loser may have added a group that has acknowledged writes, and the winner would strand them. |
| Layouts as operations | It changes the digests, and two operations have no order either. |
| A vote among group 0's seats | If that group loses its majority, the change that would repair it can never be made. With `regional` placement it is all in one region. |
| A majority of all seats | A seat that has lost its disk must learn what it promised, and only its own group is sure to be asked. Its group may have had no other voter. |
| **Most groups, each by most of its seats** | Chosen. Whatever a seat promised, another of its group did too. |

## Lost disks

Paxos assumes that a voter remembers. Here a seat takes on the promises of every other seat of its group before it votes, after every start. That leaves one race: a seat
promises, is wiped, and recovers from a neighbour that the same message has not reached yet. So each step is put twice, and only processes that answered both count. By the
second time, the whole quorum has had it. A change takes four round trips and is rare.

The price: a node that restarts while another seat of its group is dead for good cannot vote. In a cluster of one group, `cluster replace` then needs `--force`.

## Forcing

A forced layout is one whose version is at least 1,000 later. That needed no new call, the admin's signature covers it, and it outranks whatever the missing seats
may have voted on.
