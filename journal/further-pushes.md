# A push goes on from the last

**The problem.** In 0.6 each push [closed its pusher's last](git-push.md#one-copy-of-each-line), and then saved everything anew. Testers found two kinds of bug in that.
Whatever came between the two calls left the branch with neither push: a kill, a stall of 2 s, or a second push, which did so in 5 of 12 tries with no fault.
And every file and line got a new id, which broke keeps, picks, syncs and `remake` for whoever had read the branch.

## What a push saves

| Option | Why not |
|---|---|
| One operation that brings the work and closes the old | It needs a new feature level, and the ids would still change |
| Work that gives up the old edits, as an undo does | An edit that gives up another is no entry, so an amended changelog would clash with main |
| The difference between the two pushed commits | It is wrong once the pusher has merged main |
| Further work for an amend too | The dropped commit would still count as open on the branch, and could not be pushed elsewhere |
| **Further work for a descendant, made on the earlier pushes as they lie on its base** | Chosen |

The helper lays the pushes that are its ancestors over the new base, in memory, and takes the difference from that tree to its tip. If they do not fit there, it replaces them.
A push that changes nothing still saves an empty work, as only its label says which commit the branch has.
A file that is back as the base has it gives up its earlier edits. Written anew, it would take its lines from their authors, and still need the review of its path.

## Closing comes last

The label `git.after` names the push that one goes on from, and `git.replacing` where those begin that it replaces. The gate refuses a push whose predecessor is closed, and one beside or after any that it replaces.
A further push also has `git.kept`, so a gate of 0.6 takes it, and refuses two that are open together. What only the new gate refuses, a new client's submit refuses too.

We first meant to lower the work's `first_unseen`, which old gates understand. But nodes then take the replaced push for a newer one, and refuse every forced push that takes over 2 s.

## Pushes that cross

Three designs failed on paper, each with three pushes at once.

| Design | What it loses |
|---|---|
| Each takes its own work back, as in 0.6 | A third has gone on from that work, and has been confirmed |
| Each closes the other if that is its ancestor | Two of one tip close each other |
| The next goes on from the first of two rivals | The second is still running, and closes the first |

So a push closes a crossing one only if it has all of that, and both start from the same push. Of two with one tip, the first in the order of laying stays. It takes its own work back only for one that has all of it.
Nothing goes on from a push that has a rival. In any other case both stay, and the next push replaces them.

In 60 rounds of three pushes at once, the branch had every push that succeeded, and the next push made it ready. Nine runs of 60 random steps gave it Git's tree after each.

## What is left

A forced push still gives new ids to what it replaces, but for a list's entries. It credits those to the replaced work, as a pick does, so main takes only one of the two. A release line has no gate, so between a killed forced push and its repeat it reads with both.
