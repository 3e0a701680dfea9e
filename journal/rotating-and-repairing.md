# Rotating a key, and repairing after a rogue

**Problem.** An agent stops with its sponsor's key, so a person who changed keys stopped all their agents, and the agents' branches could never be merged. Only an admin could grant those agents again.
Cleaning up after a rogue agent took a revocation, an undo for each key that it had granted, and a look at every branch. Neither could wait for a new level, so both use only the operations that exist.

## Who may take over a key's agents

| Option | Why not, or why |
|---|---|
| People of one name count as one sponsor | The first design. It needs no record, but two people may have one name, and each could then revoke or revive the other's agents. It also runs both ways: a stolen old key could revoke the new key's agents. |
| The old key signs the handover | It may be lost, and a thief can sign too. |
| **An admin's grant of the new key has the label `ogv.succeeds`** | Chosen. Only an admin can grant a person, and the label runs one way. |

The label only widens what is admitted as new. History is judged as before, so a replay needs no new rule. For the same reason the new key cannot revoke the old one by itself: that revocation would be invalid as history.

## What a thief could have gained

- **A stamp is its author's word.** A thief can grant an agent, or land a change, with yesterday's stamp. So `--before` and `--since` go by the time of the pack. Both refuse an age, which means a later time in a second run.
- **The key of `ogv mcp` is derived from its person's.** To grant that agent again would hand the thief a working key. The old key's file shows exactly which agents are derived. Without it, new grants have a label, and old ones are known only by the default name.
- **The log of a grant left out what it had vouched for.** A stolen admin key could have hidden its changes under another name, so the repair asks for all that a grant has signed.
- **A rogue admin can grant anyone again,** and their next changes are then signed under that grant. So a key is the rogue's only if its first grant is. Likewise a close can name work that had ended long before, so only what was open just before it is brought back.
- **Swapping the key in a rule would have lifted its rejections,** since a rule with named reviewers hears nobody else. The old key stays in the rule. The new one joins after the revocation, or one person would have two voices.

## Running again

Neither command keeps a file of its progress, which a second machine would lack. Grants, revocations, closes and the one large undo can be seen to be done.
Picks and undos on a branch cannot: if one work adds a line and the next replaces it, the first looks undone again after both. So each such operation has a label with the one that it answers, and only an admin's label counts.
The tests kill each command whenever the log shows one more of its operations, and run it again until it ends.

A node could hear of the revocation before the new grants, as they are in other streams, and would then refuse the agents. The rotation first has every node that answers read at its token.

## What went wrong on the way

- The first name for the label, `ogv.replaces`, was taken by lands.
- A file that the rogue had moved out of a path before its rule was made would return into it, and the whole undo of main was refused. Such a file now goes to the branch.
- An undo of a decision holds the loser again, by an operation with the repair's label. A second run took that for its own undo, held, and would have undone nothing more.
- Without `--before`, a rotation revoked the old key although it had left late agents, which an orchestrator grants all the time. It now waits to be told.
- On nine nodes with delays, agents were refused in two rotations of three. The likely cause: one node refused the old grant, and the next, which lacked the revocation, still named that grant as the key's. A node now names the new grant as soon as it has it.
- That did not help a region that is cut off and has neither. Its agents were refused by another region, asked their own, and were refused for the whole cut. A client now asks one node of each region if its own names the refused grant.
- A repair did not list the agents that its key had taken over in a rotation, others' edits that stayed held against the rogue's, or a branch that had a conflict once a single closed work was picked again.

## Left out

Rotation does not approve the old key's branches, as a thief may have written them. A repair moves no tag, and does not put back a rule: which rule is right is an admin's choice.
Both read the whole log of the key, and list every open branch. Neither was timed on a large repository.
