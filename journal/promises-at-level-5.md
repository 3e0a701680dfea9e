# The promises at level 5

Level 5 replaced how changes, holds, lists and directory moves work. A model that had written none of that checked it with [the check of promises](../docs/promises.md#the-check-of-promises),
and with further scripts that are not in this repository. Those have tags, logs, directory moves, bots, undo by author, Git, damage, restores and changes of layout. The same model made the three fixes below.

## What changed in the check

- It reads format 3 and timed packs. A client's `Change` is the request's operation, and has landed if any attempt at it is published.
  The decoder was written from `docs/formats.md`, and worked at once. That page left some things to guess, such as the salts of format 3 and the unit of a pack's time, and now says them.
- Two excuses are gone: a change that is split until a node voids it, and a claim that is both published and voided. A published change that leaves the tree now has no excuse at all.
- `entries_land` and `one_verdict` are new. A limited key's refused claim must not be saved.
- An undo that is refused is tried again with paths, so that undos which split a change are still made.
- Two false alarms are corrected. The undo of a working copy's land may also take back the held lands whose lines that land wrote again. A step in which a node acts on another edit does not show what one edit did alone.

`--doctor` passed on the records of seeds 5101 and 5104: all 49 checks noticed their spoiled case.

## Every run

Each had nine nodes and two minutes of faults, on seven cores of a machine whose load was 50 to 170. The build was the `quick` profile, so the runs say nothing of speed. No case was excused as slow.
"Early" is `ef7feb35`. "Middle" is `5a176fb4` with the fix of reopened changes. "Late" is `990f23a1` with that fix, and "last" has all three fixes.

| Check | Seed | Placement | Build | Cuts read back | Broken |
|---|---|---|---|---|---|
| Promises | 5101 | `regional` | Early | 3,999 of 5,253 | `undo_restores`, 1 of 94. `authors_are_told_of_decided`, 3 of 511. |
| Promises | 5102 | `global` | Early | 1,774 of 5,070 | Nothing |
| Promises | 5103 | `regional` | Middle | All 4,124 | False alarms: `lands_once`, 2 of 6,207, and `no_line_is_lost`, 1 of 938 |
| Promises | 5104 | `global` | Late | 2,224 of 4,987 | Nothing |
| Promises | 5105 | `regional` | Late | 4,392 of 4,657 | A false alarm: `lands_once`, 1 of 7,054 |
| Further | 5201 | `regional` | Early | | Nothing |
| Further | 5202 | `global` | Early | | Three nodes froze for good, and the run was stopped. |
| Further | 5202 | `global` | Late | | Nothing |
| Further, changes of layout | 5203 | `global` | Late | | 8 of 272 files that were added during a directory move were in no listed conflict. |
| Further, changes of layout | 5203 | `global` | Last | | Nothing |
| Further, with no load | | | Early | | Nothing |

`lasting_past_a_stall` reported nothing in any run.

## What was broken

**A node froze for good.** The log of one file held the table of files for reading, and took it again. A pack that was applied in between waited for the first, and kept out the second.
The stacks of all three nodes showed it. Look-ups now go through methods that let go of the lock. `log-of-a-file-freezes-no-node` froze the old build within its 20 s.

**A waiting file was in no list of conflicts.** A node that gains a shard looks again at the files that may have a conflict. For paths it asked whether a rival had ever changed.
A file that comes after a note has a rival that never did. It now asks whether the file can have a rival at all. Nothing was lost: a restore of the run's bundle listed the four that were looked up.

**A reopened change was contested in every file.** After an undo, each held copy meets the undone decision, which spent its slots. So the conflict moved to the change's first path, and the same merge was refused.
A file is now uncontested if it meets only decisions and its lines are as the copy found them, or if their name is the copy's own and the undo took that back. The undone decision is still listed as a contender.

**An author was not told of a hold, and still is not.** As a partition healed, one region had an edit and its rivals, but not yet the edits that were built on it. A client there listed it as held, and its decision saved nothing.
The author's region had those edits first, so the edit never waited there. A node cannot tell of a cut that it never had, and asking every region would triple the cost of a watch. It is a known issue.

## Two more false alarms

With both corrections, the record of seed 5103 passes. A second reader took the first, which is stricter for a plain undo. The second would only have loosened its judge, and was [made otherwise](#corrections-of-the-judge).

| Check | The case | The correction |
|---|---|---|
| `lands_once` | It allows an undo two operations. An undo signs one for each rival that it holds again, as in 0.3.0. | Allow one that acts, and waiting copies with distinct parents. |
| `no_line_is_lost` | The undo of a kept edit also takes back what the keep did for it. The judge allows that only if the edit waited just before the keep, and a rival decision had settled it by then. | Also count the edit that the keep names. |

## The last runs

These used the release build. The first two are of `bdd246f1`, and the others of `14c42c59`.

| Seed | Placement | Reported |
|---|---|---|
| 9101 | `global` | `decisions_do_as_told`, 1 of 430: after a keep in a `path_taken` conflict, the kept file's lines were not in the tree (`s/sides-5002`). |
| 9102 | `regional` | The same check, 1 of 384: a kept change lacked one line (`s/claims-17030`). |
| 9103 | `global` | `no_line_is_lost`, 1 of 1,504, after an undo (`s/claims-17013`), and `undo_restores`, 1 of 187 (`s/claims-19016`). Also `saved` and `replaced_work_stays`, once each, by a false alarm: a working copy took back its own held line, which only withdraws it. |
| 9104 | `regional` | Nothing |

## The four cases

Their records were gone, and 340 more `claims` scenes on real nodes, with several times the decisions and undos, met none of them. So the scenes' steps were put in a throwaway test on one node in memory,
with the judge's rules on lines. It plays a scene in a third of a second, and met the last two kinds within a few hundred. The first two came from reading the code, and a test then showed each.
Each cause below gives just what was reported, by steps that the scene takes. With no record, that the scene took those very steps is sure only for the first.

| Case | Cause | Fix |
|---|---|---|
| `s/sides-5002` | A held change edits a file and creates another. Others move the first to the second's path, and delete it. Keeping the change restored it there, so one operation was both sides of a `path_taken` conflict. A keep by that id took whichever edit came first, and deleted the other file. | An id that fits two sides is refused, and listings give each side its edit. The keep that splits the change is refused too, as the manual said. |
| `s/claims-17030` | A working copy's change moves a file onto a taken path, and edits it. The conflict showed the file at its new path without that edit, so with a line that keeping it rightly removed. | The side has the change's edits. |
| `s/claims-19016` | The lines that a held move would bring were shown only if that file came first in its conflict. After an undo of the keep another came first, so the lines seemed gone, although a keep brought them back. The judge had the same fault for a deleted file. | Every file that a held change would move onto another, or restore, is shown whole. |
| `s/claims-17013` | A false alarm. An edit is kept, the keep is undone, the copy is kept, and the edit is undone. The tree is then as before the first keep, without a line that the rival had removed. The judge counted the second keep for the undo that held the copy. | The judge follows copies. The manual now says what the undo of a kept edit does. |

A wrong guess: that a decision which restores a file at a taken path names both files. The occupant keeps its own edit.

## Corrections of the judge

| Check | Before | Now |
|---|---|---|
| `decisions_do_as_told` | It passed over a keep whose id named several contenders. | Such a keep names the edit, and is judged. Old lines that a side shows around its own edits are not demanded, if they had left the tree already. |
| `no_line_is_lost` | What a decision brought counted for every edit that waited anywhere in the scene. | It counts for those that the decision showed or settled, and for the edits that they are copies of. |
| All on lines | A deleted file's lines were held only if it was its conflict's first file. | They are held if any side shows them. |
| `saved`, `replaced_work_stays` | A land that only withdraws had no operation. | It has the withdrawal, which must be in its token, and explains only the lines that it took back. |

`--doctor` missed `if_unchanged_in_a_cut` because its spoiler left too much to chance. It needed a change that was sealed on the other side of an invented cut from all before it, and a token from the load that lacked one of those.
It now picks one change, cuts off that one's node, and gives it an empty base.

## The runs after that

All had the `quick` build, on a machine whose load was 20 to 230. So they played about half as many scenes as on a quiet one. "Before" is `40527d0f`, and "after" has all the fixes and corrections above.
A *storm* is a throwaway variant that plays only `claims` and `sides`, with more decisions and undos.

| Run | Seed | Placement | Build | Cuts read back | Reported |
|---|---|---|---|---|---|
| Promises | 9103 | `global` | Before | 5,594 of 5,762 | `saved` and `replaced_work_stays`, once each, by the false alarm. The corrected judge passes the record. |
| Storm, cuts and pauses | 1 | `regional` | Before | 3,150 of 4,018 | Nothing |
| Storm, cuts and pauses | 2 | `global` | Before | 3,451 of 3,985 | Nothing |
| Storm, 44 scenes at once | 3 | `global` | Only the refusal of an id | 1,216 of 5,159 | `calls_end`, once, and 135 times more while other programs had the processors |
| Storm, 44 scenes at once | 4 | `regional` | The same | None | It did not reach its end. |
| Promises | 9102 | `regional` | Without the fix of [a held undo](real-input.md#what-went-wrong) | 2,612 of 3,332 | Nothing |
| Promises | 9201 | `global` | After | 2,598 of 3,271 | Nothing |
| Promises | 9202 | `regional` | After | 2,426 of 2,940 | Nothing. `--doctor` noticed all 49 cases. |
| Promises | 9203 | `global` | After | 3,493 of 3,514 | Nothing |
| Promises | 9204 | `regional` | After | 2,692 | Nothing |
| Promises | 9401 | `global` | `7a033ec8` | All 6,319 | Nothing |
| Promises | 9402 | `regional` | `7a033ec8` | All 6,215 | Nothing |
| Promises | 9403 | `global` | `8b2790e5` | 6,611 | Nothing |
| Promises | 9404 | `regional` | `8b2790e5` | 5,768 | Nothing |
| Promises | 9500 | `global` | `320d1e60` | 5,219 | Nothing |
| Promises | 9501 | `regional` | `3c0e5ce8`, with the three commits up to `d98c1afd` | 4,038 | Nothing |
| Promises | 9503 | `global` | `8b03a050`, with those three | 3,945 | Nothing |
| Promises | 9504 | `regional` | The same | 4,073 | Nothing |
| Promises | 9601 | `global` | `57ffe1d7` | Not noted | `nothing_dropped`, once |
| Promises | 9602 | `regional` | The same | Not noted | Nothing |

In 9601, a working copy's change to two files was held. The copy then took back its line in one file, and landed. As the manual says, that sent the rest of the change again, which replaced a line of the other file.
The judge called that line dropped, since the second land's own intent did not name that file. A second reader agreed that the tree is right.
A land now also answers for the removals of the held lands that it sends again, unless it has typed those lines back. That concerns 4 of the record's 8,282 requests. The record passes, and `--doctor` notices all 49 cases. [Later runs](long-runs-of-0.4.md#real-clusters) have their own page.

Storms 3 and 4 ran at once, and nearly stopped for four minutes after their last fault, as the machine's load rose to 200. Clients were told `overloaded`, or got no answer. [Pages of the log that nobody waited for](busy-nodes.md#the-four-minutes) stopped a cluster in the same way.

The throwaway test still reports about one scene in a thousand. In that one, a line that had been undone came back with a kept move of its deleted file, and a later undo took it out again. The judge would probably report that too.

## A cluster of one group

The check of promises needs nine nodes, so none of its changes [looks by votes](look-by-votes.md). These runs cover that, with the builds of seeds 9500 to 9504.

| Run | Reported |
|---|---|
| The history check on three nodes, seeds 9502 and 9505 | Nothing |
| The simulator from seeds 950000, 960000 and 970000, with every cast: 900 seeds with `global` placement, and 600 with `regional` | Nothing |
| Six throwaway runs on three nodes. Each change raises the counters in two or three of 30 files, under kills, wipes, pauses or cuts. Each held change is listed at once. | Every count and notice was right. Of 4,260 lists, 5 lacked the change. |
| Three more, one on six nodes, in which nearly all held changes were sent 2.1 s after they were signed | Nothing, in 2,297 lists |

Those five are what the manual allows: a list leaves out a pending change that is under 2 s old, and a held change is pending again when a second node's attempt at it is saved late.
Four were looked at, and all were that young. Three were pending at the client's token after the list. For the other two, the cause is inferred from the last row.

## The last check, with branches

A model that had written none of the product listed the promises again. Branches had two rows, both not judged. They now have 22, of which four are not judged.
The fleet's script has only honest clients, and the simulator has no real process. So `rules-and-races-hold-through-faults.py`, "the races", is new.
All runs but one had the `quick` build of `8c902dec`, on a machine whose load reached 310.

| Run | Seeds | Reported |
|---|---|---|
| Promises, `global` | 9801 | Nothing, at 1,526 of 2,901 cuts. `entries_land` and `if_unchanged_in_a_cut` had no case. |
| Promises, `regional` | 9802 | Nothing, at 1,278 of 2,462 cuts |
| History, three nodes | 9803 | Nothing, through 17 kinds of fault |
| History, `regional`, on `875d910c` | 9804 | Nothing, through 19 kinds of fault |
| The fleet | 9813 `global`, 9814 `regional` | Nothing. 135 of 141 and 108 of 114 branches were merged, and the rest rightly failed. |
| The simulator's reviewers | 100 with each placement, from 980100 | Nothing |
| The races, first draft | 9811 `global` | 119 false alarms |
| The races | 9811, 9815, 9817 and 9819 `global`, and 9812, 9816, 9818 and 9820 `regional` | Nothing. In 603 of 615 races, both the merge and the edit were accepted. |
| The races, with no rule | 0 `global` | 1,391 complaints, as it should |

The first draft wanted each unmerged line in its branch's text. But main goes on appending to the same file, and a file with a conflict reads without the edits that do not fit.
It now wants the line either in the text or on a held side of that branch's conflict, and not in both.

`--doctor` said that both judges of notices had missed their case in the record of 9802. Its spoiler looked only at short races, and had removed no notice.
It now silences every held edit, and all 49 judges notice their case there.

**What these runs did not find.** Other tests found faults in the same build within the hour. A label let a person approve her own lines through her agent, and a Git mirror could stop, or credit a file to another author.
Both are in rows that are not judged, or only by scripts that were not run again. So those rows are real gaps.

The check ran once more on `e3294cd3`, after the last change to nodes and clients. Seed 9805, with `global` placement, read back 4,875 of 5,629 cuts and left one judge idle. Seed 9806, with `regional`, read back all 4,536. Neither reported anything.
