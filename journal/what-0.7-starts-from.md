# What 0.7 starts from

**Problem.** The work that followed 0.6.0 failed six scripts in CI, and did not land. It had fixes and gains in speed that we wanted, and new commands that a release of fixes should not have. Only its files were left, and not its commits.
So the commits that its pages name, such as `04593fe9` and `3d98d28d`, are not in this history. Those pages say 0.6 for that work.

| Option | Why not, or why |
|---|---|
| Start from 0.6.0, and make the fixes again | It had ended three losses and a wrong answer, and had held 30,000 a second for twice as long. |
| Keep all, and hide the commands | Dissolving had changed the layout, the store and the votes, and had a loss of its own. Rotation had changed who is admitted. |
| **Keep all in one commit, and take the commands out in the next** | Chosen. `60565c50` has everything, and `58d0701e` takes out 5,577 lines and puts back 710. |

What went: [`cluster dissolve`](dissolving-a-group.md), [`key rotate` and `repair`](rotating-and-repairing.md) with the merging of an expired key's branch, `top`, `decide --merge` and [a decision's dry run](a-decisions-dry-run.md).

## The six failures

| Script | Cause |
|---|---|
| `merge-takes-only-sides-that-touch` | [The order of two files in a diff](bugs/a-deleted-file-comes-before-its-successor.md) |
| `heirs-come-back-on-old-disks` | [The script wanted an alarm, and nothing was lost](bugs/heirs-that-had-their-packs-again.md) |
| `wide-change-with-a-busy-file-lands` | [A bug that 0.6.0 has too](bugs/wide-change-with-a-busy-file-lands.md) |
| The two of a restart and a freeze, and that of slow disks | [A host that took much of their time](bugs/loads-on-a-host-that-takes-time.md) |

**What we had missed.** That work was written as part of 0.6, so it had changed a stored file in a way that 0.6.0 misreads. A tester with both real builds found that within minutes. One build that plays both releases cannot.

## What the testers of the first fixes found

Each batch of fixes went to a tester who had not written it. Every batch had bred new bugs, although each had passed its own scripts.

| Fixes | New bugs | The worst |
|---|---|---|
| Old disks and mount points | 3 | Interrupted changes stay pending while a copy is down. We kept that, with an alarm, as the old code voided landed changes. |
| Memory and repeats | 3 | A refused `submit` was given a namesake's merge |
| Keeps | 4 | A function that was cut, and pasted with a change, was lost where the keep had been refused |
| Pushes | 5 | A secret in a file that an earlier push had made reached main |
| Working copies | 3 | A backup that `cp` put back reverted six changes |
| Wide changes | 1 | An edit of over three seconds was displaced |

All but the first were mended. For keeps that cost refusals: the new test's cap went from 1 in 200 to 1 in 100, which we preferred to the loss. The mends have had a reader, but no tester.
