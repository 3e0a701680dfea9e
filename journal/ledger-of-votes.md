# A ledger of votes for undo

## The problem

[The trace](undo-by-trace.md) says what an edit did, but nothing said what had been undone. So an undo guessed why a line was in the file, from marks on
gaps and from stamps. Two or three ordinary steps were enough to bring back a line that someone had removed, or to swap two.

## The rule

Each edit that put a line in or took it out has a vote on it, and so has each held edit that a decision took. An undo has no vote: it voids those of its
targets. A line belongs in the file if its last vote that counts is for it. Whoever has removed what a void hunk wrote inherits that hunk's vote
against what it replaced. The ledger takes the place of the old planner of lines, which walked edits back and then patched the result.

## Where an undo lists its targets

| Option | Why not, or why |
|---|---|
| In labels | They hold a few thousand ids, and an undo by author can have far more. |
| In each edit's `after` | Format 1 has no such field, and an undo may have no edit of a file whose votes it voids. |
| As the filter and the cut that chose them | A token means nothing after a restore. |
| In chunks, which a label names | Chosen. It needs no new format, level or call, and reduction never reads it. |

A second label, which every undo has, lets the log's index find them. Only undos after the earliest target matter, as the file at that moment already
shows the others. The search starts an hour before that target's stamp. An undo that it misses, like one of version 0.2, counts as an ordinary edit.

Tracing a file's whole history would be exact, and would cost what the trace was made to save. So an undo adds only the edits that last worked at its
targets' places, and the held edits that those settled. It has since been given [the file's latest edits](bugs/undo-sees-the-latest-edits.md) too. Where a line is not as the traced edits left it, an unknown edit has voted.

## What went wrong

The first version failed 17 of 48 runs of the account of lines, each of 250 histories.

| Wrong guess | What holds |
|---|---|
| An undo has taken back its targets in every file that it chose. | Not in one that it left deleted. The list says which. |
| Whatever a held edit names is that edit's doing. | Only what the decision carried out. A merge by hand may restore a line that the edit removes. |
| An inherited vote is like any other. | It keeps a line out, but takes none out: nobody has chosen to be without that line. It stays, and the result says so. |
| A second undo has nothing to report. | It must say again what stays out, or its result reads as complete. |
| A dropped edit that stands undone need not be held again. | Its undo may be undone later, and it would then be nowhere. |
| An undo of an undo concerns the files that it edits. | Also those in which the first only voided votes. |

## What the account does not ask

The account's checks of an undo leave out these cases, so a pass says nothing about them. Several have [since been narrowed](stricter-checks.md).

| Check | It is not asked of |
|---|---|
| All of those below | An undo that was planned on an old cut, or that was held. A word that two authors have written. |
| The undone lines go, or the result says so | Any line of a file for which the result has a remark with no line number. |
| What the target removed returns, or the result says so | A target that is a decision or an undo, or that was ever held. A line that any other edit has also taken out, or whose writer was ever held or undone. A line that is on a side of a conflict. Any absent line of a file for which the result has a remark, unless that names a line which stays. |
| No removed line returns | A line that an undo was the last to move, or whose remover has itself been held or undone, or has an equal or earlier held twin that was. A line of a deleted file that has been restored. |
| No undone line returns | One whose undo was held, has been undone, or deleted a file that has been restored. |
| No two lines swap | A line that has been seen in both orders beside another, or that a decision put back which no longer stands. |

The third hid a wrong answer: an edit that was held, and [kept at the second try](bugs/undo-of-a-side-kept-at-second-try-restores-its-rival.md), restored nothing.

Some of its checks were wrong. The first four corrections left out more than they had to, and have since been narrowed to these cases.

| Check | The one case in which it was wrong |
|---|---|
| No two lines swap | It forgets a held line's order, but did not if an equal edit had put the same word in the tree. It now goes by that very line's origin. |
| No removed line returns | A decision took the line out for a copy that an undo had saved in another operation, and the undo being judged takes back that undo or the copy's original (seeds 13453 and 13667). |
| No undone line returns | A decision had put it back in a deleted file. No other check hears of that. |
| The same | The undo of its writer that had removed it is held, and a target of the undo being judged has taken it out since. This case has been deleted, as 354,000 steps at level 5 never met it. |
| No removed line returns | A decision took it out as it carried a held undo, and the undo being judged takes that back (seeds 5147 and 13496). Any other held edit was already treated so. |
| A listed conflict can be decided | The manual says that a change is refused while one of its files has the path of another. The account moves that file, and the same decision must then go through (seeds 10074 and 10155). |

It now also asks that the undo of a plain edit leaves a final newline alone.

## Cost

An undo takes a cut, searches the log, and saves a chunk before its edits: three more round trips. It reads the lists of the undos since its target, and
reads a file up to three more times if others have worked at the same lines. The search asks every shard, so an undo now waits while any has no view.
A tester measured 95 ms for an undo after 900 others in one file within the hour, against 4 ms in version 0.2, once, on a crowded machine.

The ledger ends the faults that take two or three steps, but it has not lowered the account's rate. On fresh seeds, after the fixes that came with it,
6 of 48 runs failed in about 210,000 steps, three of them at level 0. Version 0.2 was recorded at once in 700,000 at the newest level. The stories have ten
steps or more, and some come from other fixes or open bugs.

## Later runs

Each seed is 50 histories, about 1,000 steps, at both levels. The steps are those of the runs that passed. Every failure was shrunk and read. Some were the account's own, and some came from the fixes.

| Code | Seeds | Steps, newest level | Steps, level 0 | Failures |
|---|---|---|---|---|
| `1a4f806` | 1000 to 1054 | 55,000 | 54,000 | 2 |
| With the latest edits traced, and lines sorted by them | 1000 to 1449 | 457,000 | 459,000 | 8 |
| `9000de6` | 1400 to 1713 | 320,000 | 320,000 | 4 |
| While its successor was written | 1720 to 2342 | 518,000 | 519,000 | 18 |
| `d615a79` | 2400 to 2598 | 203,000 | 201,000 | 3 |
| `f462edb` | 3000 to 3159, 3200 to 3429 | 397,000 | 401,000 | 2 |
| `9fddc7d` | 5000 to 5176 | 179,000 | 183,000 | 2 |
| `2258465` | 10000 to about 10370 | 371,000 | 370,000 | 7 |
| With kept removals counted | 11000 to 11186, 13000 to 14053 | 1,266,000 | 1,265,000 | 12 |
| `357511d`, before its last fix | 20000 to 20391 | 401,000 | 400,000 | 1 |
| With all of these fixes | 40000 to 40504 | 514,000 | 520,000 | 5 |

None of these builds passed a million steps with no failure. These stories were open then, and [most have since been ended](bugs/undos-list-no-targets-in-a-kept-new-file.md):

| Seeds | What happens | What was tried | Script, in `checks/bugs/tests/undo` |
|---|---|---|---|
| 40422 | The file that a decision made of a held new one returns although one of two undos stands. Neither is recorded in that file. | [Recording them](bugs/undos-list-no-targets-in-a-kept-new-file.md), which made another story worse. | `kept-new-file-stays-gone-while-one-undo-stands.py` |
| 40015 | An undo that left a file alone counts for its lines but not for its mode, so a redo makes a link of a document. | Nothing: it was found after the last fix. | `redo-makes-no-link-of-lines-that-stay.py` |
| 10246 | An undo with no edit of a file is placed by its stamp. If the clock is then set back, it outvotes a later merge. | A later stamp, which did not help. An edit in each such file would place it, but would make most undos by author changes to several files. | `merged-line-returns-after-the-clock-is-set-back.py` |
| 10348 | A copy of an undo is newer than the redo that was built on its original, so the ledger takes it to have struck the redo's line. | Nothing. The trace does not say what a held edit is built on. | `undone-line-stays-out-after-a-displaced-redo.py` |
| 13676 | Keeping a change that replaces a file is not saved while a third file waits for the path. | Nothing. | `change-that-replaces-a-file-is-kept-while-another-waits.py` |
| 11031, 11085 | A merge by hand has swapped a line's neighbours, so no place is right. The account exempts such lines, but had forgotten their first order. | The check was left as it is. | None |
| 13277 | After three displacements an undo swaps two lines. The cause is not known. | The story was shortened. It needs both the first undo and the late decision. | `level-0-line-returns-in-order-after-displacements.py` |
| 40182 | An undo rightly restores a line, but the account blames its removal on the decision that displaced a redo. | The check was left as it is. | None |
| 13689, 40382 | The account does not expect the manual's refusal of a change whose file has lost its path. | The check was left as it is. | None |

## Undoing a decision on several files

It was once seen not to restore them, with no record of how. `crates/client/tests/lines/shapes.rs` gives a change and its rival each of ten deeds in each of two files, and decides in five ways.
Every thirteenth of its 50,000 shapes gave 1,082 decisions, and each undo restored the lines, their writers, the modes and the held text. The account asks the same of every last change.
In nine, where `--all` had left a new file waiting for its path, the undo could not be undone, and the refusal said that the path was taken.
