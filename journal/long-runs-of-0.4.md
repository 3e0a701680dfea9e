# The long runs of 0.4

The aim was a million clean steps of [the account of lines](account-of-every-line.md) after the last fix, and 10,000 clean seeds of the simulator with each placement. Neither was reached.
The runs found twelve faults of the product, of which eleven are fixed. A second reading and a test by hand found three more, which are [open](#still-open). All ran on a machine with two to eight times more work than cores.

## The account of lines

Each seed played 50 histories. The five forms took turns: plain, lists, crossed lists, moved lines and held new files. A new build followed each round of fixes.

| Build | Fresh seeds | Steps of those that passed | Failed |
|---|---|---|---|
| 1 | 1,056 | 1,102,080 | 310114, 310178, 310496, 310807 |
| 2 | 714 | 744,412 | 311526 |
| 3 | 395 | 411,019 | 311871, 311891, 312012, 312096 |
| 4 | 71 | 75,490 | None |
| 5 | 620 | 647,212 | 312253, 312558, 312686 |
| 6 | 719 | 747,956 | 313384 |

Six of the 13 were the product's, or one in 620,000 steps. That rate did not fall, so more are likely.
Imports have their own script, `random-imports-lose-and-double-no-line.py`. Seeds 4301 to 4307 played 4,200 stories of 11 steps, and two lost a line. Only those two seeds were played again.

| Seed | What went wrong | Cause | Fix |
|---|---|---|---|
| 310178 | Two edits had removed a line. Both were undone at once, and it stayed out. | Each undo left it out for the other edit, and so spent no gap there. | Each spends the line's gap, so the later is held. |
| 310807 | A keep and an undo brought lines back on both sides of an entry. | The entry parted their place from the gap that the removal had left. | The decision also spends down to its rival's gap, for up to 64 lines. By reading, that misses a gap which a third edit has since made anew. |
| 312096 | Two merges by hand each placed one held line. | One settled its writer, and so guarded nothing. It put the line away from the stretch that the other guarded. | A merge that puts a line elsewhere spends its stretch too. |
| 312253 | Undoing a move lost the line. | A decision had taken the move's held redo, whose removal then counted as an edit's. | A held redo is void with the writers of its lines. |
| 312558 | The same | The held redo's own undo was merged with it, and had no vote. | That undo cancels the removal. |
| 313384 | A change was held again and kept. The keep was undone, then the change, and then the first of those undos. Its new file came back. | A new file is held again as another file. The change's undo found that deleted, and listed no target there. | It lists the original. An empty copy is known by its `Create`. An undo that was stored before still lists none. |
| Imports, 4301 | Keeping Git's side lost a line that both sides had moved to one place. | The side had only the removal. | It has both ends. |
| Imports, 4307 | A keep that was undone and made again lost a line that a third author had moved. | The undone decision's side showed the line, so its writer was not traced. | Such a side does not count. |
| The script of disturbed imports, once | An import removed a line that the tree and Git both had. | The base, merged with an export, had it twice. Each side seemed to remove a copy. | The base keeps only Git's copy. |

The first form of the first fix also spent the gap when an undo was only repeated, which broke a test of `crates/edit`.

The other seven were the account's mistakes. The model that made the fixes also made these corrections.

| Seed | It now accepts |
|---|---|
| 310114 | A kept undo that deletes a file leaves none of its lines there. |
| 310496, 312012 | An undo need not keep an order of an entry and a line that only a displacement, or a displaced edit, had shown. |
| 311526 | An undone removal may return a line to an order which its remover saw, and which the file has had. |
| 311871 | The undo of a change that landed file by file takes back all of its operations. |
| 311891 | The undo of a decision may put a late entry where its writer meant it. |
| 312686 | A late decision may put a line in a deleted file that had no conflict until then. |

A second reader replayed all seven with the old demands, and agreed with six. **The correction for 311891 hides a fault.** Its undo is right, but the entry was in the wrong place before that:
a merge by hand had added one line at the top, and a late entry went to the list's end. The account noticed only the swap back. That now has [a script](../checks/bugs/tests/decisions/merge-by-hand-leaves-a-late-entry-in-its-place.py).
The story of 312012 also has a conflict whose sides [show lines twice](../checks/bugs/tests/undo/reopened-conflict-in-a-list-shows-each-line-once.py), which the account lets pass. Both are open.

## The simulator

Every seed was fresh, from 73010000 on, and ran all three casts. That takes 1.2 to 1.7 s of a core.

| Build | `global` | `regional` | Failed |
|---|---|---|---|
| Shortly before `66f22663` | 3,000 | 3,000 | 73010171, and eight false alarms |
| With those mended | 1,500 | 1,500 | None |
| `2c3c2c61` | 2,000 | 2,000 | 73420679, 73520289 |
| With a retired witness's last word | 500 | 500 | None |

Seed 73010171 has [its own page](bugs/clients-leave-a-replaced-process.md).

In **seed 73420679**, an attempt was both published and voided. A witness sealed its `Publish` on a slow disk as its group was retired. A retired seat counted as having refused, and a look cannot show what is not saved, so another node voided the attempt.
That node now first asks each retired witness for its last word. The cost is that such an attempt stays pending while one of them is down and not removed. A seat that is removed is not asked.

Two false alarms were a write that failed with the refusal of an earlier, unconfirmed merge. Six were an entry that a node held since its list was deleted. One of those replayed on a later build, and passed with the same trace once the check allowed that.

## Excuses

| Check | What it still allows | Why |
|---|---|---|
| Simulator | A `Name` edit or a delete of an older format splits a change or displaces an edit. Format 1 loses credit. | A stored operation keeps its meaning. |
| | A decision or an undo puts a file in a conflict over its path, and that file is then deleted. | The manual states the first. 9,000 seeds met it 577 times, and never the delete. |
| | A node holds an entry of a list that was deleted. | It is right only if that node had the delete. The check does not ask, so this is too wide. |
| | An edit is displaced from beyond a `regional` partition. | A stated limit |
| History check | The same, and a displacement by an edit that has stalled | Stated limits |
| Account | [What it does not ask](ledger-of-votes.md#what-the-account-does-not-ask), and the table above | |

One was for a bug that is gone, and is deleted: the history check let a held undo remove a line that had been kept again.
Four runs of 60 s with twelve authors, seeds 44001 to 44004, passed. Their 7,153 acts gave that excuse 30 lines, and needed it for none.

## Real clusters

"Last" has every fix above but the second form of the first.

| Check | Seeds | Build | Reported |
|---|---|---|---|
| [Real input](real-input.md) | 41001 `global`, 41002 and 41003 `regional` | `66f22663` | Nothing, of 3,195 required lines |
| | 46001 and 46003 `global`, 46002 `regional` | Last | Nothing, of 1,891 |
| [Promises](promises-at-level-5.md) | 45001 and 45004 `global`, 45002 and 45003 `regional` | Last | Nothing. Each had time to read back only 976 to 1,833 cuts, and left one or two checks idle. |
| The further scripts | 42001 `regional`, 42002 `global`, and those with no load | With the first fix | Nothing |

The earlier failure on real input, seed 20270, was a moved line that rival decisions left twice, and named. The manual allows that and the check does not, so it can come again.

## Still open

- **The two faults in lists** that the second reader found. Each has a script. The account no longer accepts seed 311891.
- **A variant of seed 313384,** made by hand and not counted above. If the change was held again twice, the last undo removes the lines that the change had removed. The likely cause is that a claimed copy of a copy names only that copy, which no undo lists. It has a script.
- **Seed 73520289 of the simulator,** with `--cast users`. A region's only seat loses power, and starts just as the region is cut off. Its view does not draw level with those of its two leaves in 4 s. Four builds failed alike, and the cause is not known.
