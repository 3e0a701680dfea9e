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
