# A held edit has no turn of its own

## The problem

A node saves a stale edit with a `Hold`. In format 2 that barred the edit, and so everything built on it. A pack can be saved long after it was sealed, so a `Hold` could take out a copy of its edit that had landed
meanwhile, and split a change that was built on that. To prevent it, a node announced each `Hold` to the file's views first. That cost every stale edit a round trip between regions, and rested on what those nodes had in memory.

An edit that stalls has the opposite fault. The earlier stamp won, so it displaced work that had landed ten seconds before (`edit-stalled-in-a-cut-displaces-nothing`).

## What a hold does

The figures in this section and the next come from models of the rule, and not from the product.

| Option | Outcome |
|---|---|
| It bars, unannounced | Split a change in 34 of 200 histories |
| The edit ranks last | A dropped and retyped edit came back beside its copy |
| **The ranking skips the edit, which applies only if an applied edit needs it** | Split none in 600 |

In `Track`, a skipped edit needs no witness and cannot be one. When an edit leaves the tree, the skipped edits that it needed are noted, and those that nothing else needs go at the end of the batch.
They held nobody, so that sets off no further placing. The random histories of format 3 hold an edit after one step in four.

The price is that a stale edit's child would bring it in. So admission holds the child too. The view knows of saved holds, and `ingest/holding.rs` of those that are still in hand.
Making each child wait until its parent is in the view was simpler, but a chain of stale edits would take a round trip for each link.

## The stalled edit

Of equally deep rivals, the later second now wins. These are edits displaced over 2 s after landing, with a cut of 10 s and no repair.

| Load | Stalled edits | Earlier stamp wins | Later second wins |
|---|---|---|---|
| A quiet file | 1,092 | 128 | 16 |
| Authors who think for 5 s | 1,162 | 104 | 23 |
| Edits signed up to 10 s ahead | 998 | 87 | 46 |

No rule can end the rest: the same two operations arise with either as the stalled one. So `duties/late.rs` still holds a late edit that has displaced standing work. It names what is built on it, and looks again
whenever the file changes in the next five seconds. A late `Publish` is no longer voided. It displaces only ordinary edits, which a conflict names, while a `Void` takes back a change that has landed.

Time in place of depth was rejected. With the check skipped for 200 ms at a heal, it displaced 202 edits of a hot file, against none.
The *deepest* edit, which clients name in `after`, is still the earliest at its depth, so that authors in all regions tend to name the same one.

The new step trusts the check more. So while a group is unheard, a write needs most of the seats and not most regions, of which each part of a split network could have all. Counting seats alone would let
one large region's loss stop the other two, so each region's seats weigh the same together.

## A hold that stalls

The plan was to check a repeat against all that had been acknowledged, so that it meets the same rival as its first copy. That was built, and taken out for two reasons.

- It adds a round trip to every failover. In the simulator, the slowest landing beside a frozen node took 401 ms, where 338 is allowed.
- The rival can be gone. If a delete is undone between the two copies, the second passes any check.

Instead a node that sees a late `Hold` take out a standing edit signs an edit that only `keeps` it. That needs no new rule. The edit is out for about a round trip, as with any stalled pack, and only if nothing is built on it.
Announcing did prevent that moment, as long as no view restarted.

## A held new file

A `Create` is on two tracks, which are reduced apart and on different nodes. Skipping it could leave a file with a name and no lines. So it applies, and its claim to a path *waits*.
That is an ordinary `path_taken` conflict, and the file keeps its id. Letting it in by itself once the path is free was rejected: a delete would then reveal a file that nobody has chosen.

An undo of the decision could no longer hold a copy of the `Create`. Restoring the name plainly would list the file as the undoer's, and could give it the path. Hence the manner `Defers`: a name that waits likewise, under its first author.
Undoing a decision between two files that raced, with no `Hold`, still leaves the deleted one out, and says so.

## What a delete has seen

A delete names only the makers of live gaps. If one of those is displaced, the edits under it come back, and counted as unseen. A delete of format 3 has also seen all that those need.
Short ids cannot be looked up, so a read tries each edit that came after the oldest unseen one. That happens only for a deleted file that has such an edit.
