# The simulator, once it excused less

Area: Checks

**Found by** a tester of claims, who read the checks. With `regional` placement, Lasting excused every `Void` after a fault.

**Fix.** It excuses only the `Void` of a claim that was split at some cut. That found [a `Publish` in another region](change-published-beyond-a-cut-stays.md) at once.
Whole gained one exception: a later change that was tried with a claim may delete its file. Both checks also accept a few more kinds of conflict as naming an edit.

**Runs.** Each batch is the first 200 seeds with that placement from a multiple of 2,000, with `--cast users`. A seed replays only in its own build. Rows 2 to 5 had a patch that printed the operations, or were made before a rebase.

| Build | First seeds of the batches | `global`: failed of run | `regional`: failed of run |
|---|---|---|---|
| Just before `caf195d` | 2,000,000 to 2,050,000 | 0 of 2,600 | 38 of 2,600 |
| A draft of `2490377` | 2,052,000 to 2,098,000 | 3 of 2,400 | 15 of 2,400 |
| `2490377` | 2,100,000 to 2,120,000 | 0 of 1,000 | 4 of 1,200 |
| `2377607` | 2,122,000 to 2,138,000 | 0 of 1,000 | 3 of 800 |
| `e167d58` | 2,140,000 to 2,156,000 | 0 of 800 | 3 of 1,000 |
| `11b347b` | 2,158,000 to 2,162,000 | 0 of 400 | 0 of 200 |

Before that, `1a4f806` passed the seeds 1,000,000 to 1,000,999 with both casts and the old excuse. The three `global` failures were refusals of a decision, which the simulator's users now accept.

**Still open.** Neither placement has had 10,000 seeds on one build, and about 3 in 1,000 `regional` seeds fail. These kinds have been seen:

- A node voids a claim that the check never saw split. Not traced: the check may lack the cut at which the node judged.
- A region with no seats passes a `Publish` to another region than its claim's, just before a cut.
- A decision keeps a change one of whose files has lost its path. [That is refused now](kept-change-needs-each-files-path.md).
- An edit is quiet, and its twin waits for a path. That is probably a fault of the check.

## Narrowed again

A [review](review-of-changed-checks.md) found three exceptions wider than their cases.

| Exception | Now |
|---|---|
| A `Void` of a change that another decision had overtaken | Removed. It had hidden [a needless `Void`](drop-is-not-voided-with-its-file.md). |
| A later change deletes the file | Only if that very file had waited for its path, or an edit that the delete had seen rests on a claim that was published and voided |
| `ambiguous` counts as a refusal | Only for a decision |
| A file that waited for its path is deleted | Only by a decision or an undo, or with `regional` placement after a fault |

Three false alarms were mended, each for one case. Lasting takes a `Publish` to come from its claim's region. It takes `pending` for a conflict after the `Void` of a split change, as an earlier attempt may not have ended.
And where a change may be split, Whole takes a quiet edit of a decision to be named if its twin is in an open conflict.

| Build | First seed | `global`: failed of run | `regional`: failed of run |
|---|---|---|---|
| `2258465`, with the label of moves | 3,000,000 | Not run | 9 of 2,200 |
| `654c4d5` | 3,100,000 | Not run | 21 of 6,900 |
| A draft of `7812075` | 3,300,000 | 1 of 1,700 | 8 of 1,000 |
| A later draft | 3,500,000 | 0 of 500 | 1 of 300 |
| `7812075` | 3,700,000 | 0 of 3,100 | 2 of 2,200 |

Each had a patch that printed the operations, and was built before a rebase. Neither placement has had 10,000 clean seeds, and the last row is too short to show that the rate has fallen. These kinds are left:

- A file is deleted in a cut, with lines that an edit on that side had replaced. That edit loses at the heal, so the old lines count as unseen, and are in a conflict. It seems the commonest, and loses nothing, but no check excuses it.
  [`edit-that-a-delete-had-seen-is-in-no-conflict.py`](../../checks/bugs/tests/whole/edit-that-a-delete-had-seen-is-in-no-conflict.py) shows it on real processes.
- An undo opens a conflict over an old edit of a deleted file again, which Lasting takes for a displacement.
- Twice an author was told that a change was held, and of no conflict. Not traced.
- Once, with `global` placement, a node raised the alarm for a pack with no holder within reach, after two old disks and a cut. Not traced.
- The failures of the last two rows were not traced.
