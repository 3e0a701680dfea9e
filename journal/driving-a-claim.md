# Driving a claim

## The problem

Changes to several files are 8% of the peak. Done plainly, a claim takes a check, a save, a `latest`, a trial, a publish and a read-back: six calls, each waiting for the last.

## What it costs now

A claim that meets nobody takes two calls and two operations. The first call saves it, waits for all that the cluster has acknowledged, and tries it there.
The second saves the `Publish` and reads the files back. An ordinary edit takes one call.

The check moved from the client to the node. A client's check costs a read for each edit, and does nothing for an outbox or an HTTP program that sends later.
The node *holds* a stale edit. It *refuses* one only if the client says that it can do better: a decision, an insertion in a list, or a plan with a function that makes it again.

One driver serves clients and nodes. A node cannot sign another's edits, so it gets one attempt.

## Choices that the model left open

- **The first attempt never pushes an ordinary edit out.** The rule allows it within half a second of the check. But with the check on the node, the client does not
  know how old that is. A later attempt may, for a file that it has just read again. So may a change to over 64 files after three attempts, or it would never land.
- **A driver that resumes after a crash may only publish.** An earlier run's `Publish` may be on its way, and a `Void` from the same author would take a landed change out.
  If it cannot publish, it stops renewing, and a node voids the claim.
- **A claim that is stale, and cannot be made again, is voided without a wait for its rivals.** Otherwise [one busy project swamps a cluster](cost-of-the-peak.md).
- **A decision that cannot land is withdrawn,** and leaves no conflict. Otherwise each of ten people who take one held change would add a held change.
- **A later attempt lists the edits of the first,** and sends only the stale files. A reformat of 60,000 files does not send them again.

## Wide claims

A test with 300 files passed. `crates/client/examples/wide.rs` then ran 60,000 on three local nodes, beside eight writers, and neither a reformat nor the undo of a move ever ended.
Profiles showed four causes, none of which a small claim can show:

| Cause | Repair |
|---|---|
| A small rival waited for the wide claim by having it tried, all 60,000 files, every 400 ms | That call answers with the steps alone |
| Each path under a directory that had once been moved read that move's whole row, to learn whether it was published | The directory's own row has the steps |
| After two seconds a node asked the other regions to make the same trial, and none can be called off | The delay grows with the claim, and so does the client's timeout |
| Each file's new path was worked out again, to look for moves above it | A wide claim first asks whether any move matters |

A watch had the second fault too, for each file of the claim. That was found by reading.

With the first two repaired, on eight cores, and with a reader that found each change whole at every cut:

| 60,000 files | Takes | Small changes: median; p99; longest |
|---|---|---|
| No wide change | | 3; 7; 9 ms |
| Reformat, made again where stale | 12.5 s | 4; 233 ms; 7 s |
| Move | 7.2 s | 4; 163; 258 ms |
| Undo of the move | 12.6 s | 4; 282; 406 ms |

The 7 s is a change to two files that was a true rival, and had to wait. A client still hedges a wide claim to other nodes, so each of them tries it once.

## The other way to look

A claim could be saved in one group whose seats report its rivals, for one or two round trips fewer, and with no need for every group to answer. That was not built, so the two were never
measured against each other. With a complete `latest`, no change to several files can land while any group lacks a majority.

## What went away

Clients used to break ties between regions with lots, pauses and leaps, and followed five rules to keep conflicts draining. With stale edits held by the node, and depth no longer
lent between files, the simulated fleet needs none of it. With 1,200 appenders and a bot in each region it lands 5,874 lines a second, or 10,809 with the regions in lockstep.
The longest held chain is three lines, and the last conflict closes within 350 ms. All are in simulated time, from one seed.

## Wrong guess

That a watcher could find new conflicts among the files that changed. A held move, delete or change leaves every file as it was. The watcher now takes the files from the log too,
and a scan passes each `Void` whatever its scope.
