# Nodes drive claims, and a witness publishes

## The problem

A change to several files lands by a claim and a `Publish`. Until 0.3 the client signed both, and a node voided a claim whose client had been silent for 2 s. Two things could then take back a
change that had landed:

- The client's `Publish` and a node's `Void` could both be saved, since a sealed pack may be saved any time later.
- With `regional` placement, both sides of a partition published rivals, and nodes voided the loser at the heal, and then what was built on it.

Each repair had needed another: leases, spare withdrawals, announced intents, twins, and a sweep after each heal. Five places could void a change. Four known issues were left, the simulator failed a
few `regional` runs in 1,000, and it and the history check both excused split changes.

## The choice

The rule is in [landing a claim](../docs/reduction.md#landing-a-claim). The node that takes a change drives it, either of two witnesses publishes, and a void needs both, or a driver that has asked neither.
A model of every order of those steps, with stalls, restarts and lost disks, has 1,072 states and none with both steps. These simpler forms each fail there: one witness voids alone; the driver seals the
`Publish`; the driver voids after it has asked; a witness forgets what it has sealed; a `Refuse` counts before it is saved.

No rule lets changes land on both sides of a partition and stay, as neither side can tell the partition from the other's death. So claims have a home region. In a model, looks that covered only their own
side split a change in 61 of 200 histories, deletes with no claim in 41 of 200, and neither in 0 of 2,000.

## Options

| Option | Why not |
|---|---|
| No attempt: the client's claim names its witnesses. It saves one operation in three. | A claim may be sent to two nodes, so no driver can know that nobody has asked. With one witness down, a stale claim could never be voided, and would block its rivals. Reasoned. |
| A `Change` that is voided from the start | It needs a new state in reduction, and a rule by which its `Withdraw` overrides its attempts. A `Change` that is like a `Part` needs neither, since its first attempt is in the same pack. |
| Attempts at one change are rivals | After a crash the repeat would wait 2 s for the dead attempt. They list the same edits, so both may be published. Only the answer "not saved" needs care: it is given after a further look, once every attempt has ended. |
| A `regional` look that asks only the home | It saves a round trip, but pushes out edits that other regions have acknowledged a moment before. So it asks them too while they are in reach. Not measured. |
| The driver renews its attempt | That is an operation every 700 ms for each slow change, most of them in an overload. Witnesses ask the driver instead, in one call for all its attempts, and only after a second. |
| `each_file` with a move is one claim | One contested edit would hold the whole codemod. So the moves and deletes are one claim, and what publishes the staged rest names it. |

## What a change may leave in a conflict

A decision or an undo may mean to open a conflict. The client's driver knew a set of "tolerant" files, and if that was not empty it excused a lost path in any file of the change, and any unseen edit
of a tolerant file. That split changes in two known ways. A node cannot be told in passing, since anyone may send the change. So the `Change` has a signed `Allowance`, which names each file that may wait
for its path, and each edit that a delete knows.

## What it costs

A change that meets nobody is three operations in two packs, where it was two. The client makes one call, where
it made two. The driver has the `Publish` from its own store before the witness hears that it is saved, so there are as many round trips as before. [What a change costs](cost-of-a-change.md) has the figures under load.

## What a second reader found

Each but the last two was reproduced, and has a story in the simulator or a script.

| Fault | What happened | Cure |
|---|---|---|
| The driver dies, in a cluster of two regions | Witnesses were chosen from the region with two seats, so the driver was one. Its attempt blocked every rival until it was back. | The driver is a witness only if too few others are up. |
| The driver is cut off for 1.1 s after its look | It asked again at the heal, with no test of the condition, since a witness might have signed. The change landed over an edit, or with a failed condition. | The call says when the trial was. A witness tries again unless the other may have signed and is down, since only a `Publish` can then end the attempt. |
| A client gives up on a change that it has made again, and sends the first form | It was told "held", and the later form then landed. This came once in 1,300 changes under random faults. | A step on the first form ends the later ones, and the answer waits for their pending attempts. |
| A decision is withdrawn, over HTTP with no `outcome` | The status was 200, 39 times in one run of the history check. | It is refused, and the check accepts a withdrawal only if nobody was told "saved". |
| A repeat finds the change stale while an earlier attempt is about to land it | The client would make it again, and get a final error for a change that had landed. | An attempt lingers only once the others have ended, or linger too. At first they had to end, so six drivers of one change took turns for 20 s, and starved its rivals. |
| The first group is retired, with `regional` placement | The home went to the next group's region, though the first region had a new group. Looks then needed both regions. | The home is the first region that has a group. |

A move or a delete with no claim is now saved at home too, so the far side of a partition refuses it.

## What is left

- What happens when the driver and a witness both fail has [its own page](a-change-in-doubt.md).
- Imports from Git, and programs that sign operations themselves, still move and delete files with no claim, which can race with one. So can a staged delete whose `Publish` is saved beyond a cut.
