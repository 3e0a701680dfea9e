# The history check has fewer excuses

Area: Checks

**Found by** reading the check beside the bugs that it had not seen.

| What it let pass | Now |
|---|---|
| A decision between an undo's steps could remove the undo's lines | No excuse. |
| A decision could split a change by bringing a file back to a taken path | `decisions_split_no_change` reports it, and did in one of 20 runs from before that fix. |
| A pending change could come and go in any list | Exact answers must be equal. Only a list that is not exact may lack one. |
| One claim that was both published and voided, or `regional` placement, switched off `landed_edits_stay` and excused every split change | Only that change and those that spend its gaps are excused, or the time in which regions wrote apart. At the end no change may be split. |
| `landed_edits_stay` waited for every rival that had been *sent* in time, however late it landed | It goes by the tree 2 s after the edit landed. The old form is `later_edits_displace_nothing`. |
| Most checks printed `ok` with nothing to judge | Each names its cases, and is `idle` without any. |
| An agent passed over a decision whose draft had no operations | `decisions_are_drafted` requires that one of its files had changed. |
| Agents never decided a held change, and the command line's fault tests made no claims | Both do. |

One false alarm is gone: an author's merge by hand pasted back a line that a side in the tree had lost since.

**What it found.** On 0.2.0, in five runs of 45 s: split changes in both `regional` runs, a pending change that appeared at an exact cut, and a line lost between an undo's steps.
On the newer code, three bugs: [a kept change that took half of the held one under it](kept-change-takes-no-half-of-the-one-under-it.md); [an exact list that changed once a held change was decided](exact-list-of-a-decided-change-stays.md), in most runs; and a decision that was made again after an undo's second step, and dropped lines that it had shown as standing.
In one of about 70 runs, a kept change was left in part after the undo of that decision had been held and merged, with the rest in a conflict. `decisions_split_no_change` reports that, and it is not fixed.
No run showed a stalled edit displacing another, on either build.

**Tests.** `checks/history/tests/test_doctored.py` has lies for the lists, the exceptions, the stalled edit and the late decision, and a record that must be called `idle`.

**Wrong guesses.** The first try followed all of an operation's parents from a voided claim. Those include its author's previous operation, so one void excused up to 862 changes.
And an agent that kept a held change at first noted only the lines that the contender it named would replace, so a sound run was called a loss.

**Cost.** None to the product.
