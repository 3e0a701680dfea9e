# The main job on real input

## The problem

The other checks start from files that they make up. None imported a real history, and then had programs and working copies decide each other's conflicts in every way while nodes failed.

## The check

`python3 -m checks.real_input REPO` imports a Git repository into nine nodes in three regions, 20 to 40 ms apart. Six agents and three working copies edit the first twelve lines of four files, add list entries and files, and move those files' directories.
The agents keep a side, keep all, drop, merge by words, by hand and with a tool, and undo a decision. Meanwhile up to three nodes are killed or paused, or a region is cut off.

Each new line has a text of its own. In the end it must be in the tree once, unless an edit removed it or a decision that showed it chose against it. Each imported line must be there as often as it was.
No conflict may stay open, each working copy must have the tree's files, `verify --every-region` must pass, and a backup must restore to the same digests.

It has three blind spots. A removal excuses its line even if it is later dropped. Keeping a held side excuses all other lines of its stretch. And a cut parts only the nodes, so a client can cross it.

## The runs

All were of `pallets/click`, with 3,460 commits, on three cores of a busy machine. Every one verified and restored. `Required` lines are those that nothing excuses.

| Seed | Placement | Seconds | Faults | Edits, lands and new files | Directory moves | Decisions | Lines written | Required | Result |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `global` | 40 | 5 | 827 | 45 | 173 | 1,731 | 1,267 | 5 lost, 2 doubled |
| 2 | `regional` | 45 | 6 | 616 | 43 | 152 | 1,265 | 940 | 1 lost |
| 3 | `global` | 60 | 8 | 822 | 58 | 215 | 1,705 | 1,206 | Right |
| 4 | `regional` | 60 | 8 | 957 | 52 | 182 | 2,022 | 1,431 | Right |
| 5 | `global` | 60 | 7 | 984 | 68 | 324 | 2,059 | 1,173 | Right |
| 6 | `regional` | 60 | 7 | 817 | 46 | 205 | 1,674 | 1,206 | Right |
| 7 | `global` | 60 | 8 | 950 | 55 | 193 | 1,989 | 1,426 | Right |
| 8 | `regional` | 60 | 8 | 779 | 49 | 185 | 1,556 | 1,077 | Right |

Seeds 2 and 3 had the failed fix below. Those after them did not.

## What went wrong

- **A tool dropped a change that an undo held again** (seed 1, five lines). Lines that a decision had placed, and that had gone since, were put in the tool's base. Now they are not, if a held edit offers them again.
- **A second land was kept beside the first** (seed 1, one line). The later runs only missed the race, which has [a fix of its own](bugs/keeping-all-doubles-no-line-that-was-landed-again.md#when-both-lands-are-held). A land that replaces a held one is saved before that is withdrawn, and if it is stale, both can be decided for a moment.
  Making it a claim did not help, as a stale claim on one file is listed at once. Withdrawing first would leave the work only in the copy. Comparing the two by text would lose one of two equal edits under one key. It needs the second land to record what it replaces.
- **The driver's own merge** put back a line that the other side had removed (seed 1, one line). It now merges three ways.
- **Keeping all of a held undo removed a line that had been kept again** (seed 2). The check first excused such a line, as the undo's side showed its removal.
  A second reader found [two ways to such a loss](bugs/keeping-a-lost-undo-spares-a-line-kept-again.md) by decisions that all keep everything. Both are fixed, and the excuse is gone.

## Without the excuse

Two runs of 60 s used a repository of one commit, made of some of ogv's own sources. Seed 2, `regional`, was right, with 878 required lines. Seed 9, `global`, with 765, doubled three lines of one working copy's land, and lost one line.
The loss has nothing to do with the excuse. Two new files raced for one path, so that neither was held. A decision joined them, and its undo took the joined line out but left the second file deleted, and said so.
The doubling was again a second land that was kept beside the first, here after an undo had held it again.

## After those fixes

Both stories now have a script, and pass: `undo-of-a-join-of-two-unheld-files-loses-no-line.py` and `second-land-that-an-undo-holds-again-doubles-no-line.py`.
These runs were of `pallets/click` again, for 60 s, on a machine with four to seven times more work than cores. A seed fixes the choices and not the races, so a run does not replay.

| Seed | Placement | Decisions | Lines written | Required | Result |
|---|---|---|---|---|---|
| 9 | `global` | 149 | 1,117 | 783 | 1 lost, and the import left 11 files in conflict |
| 4711 | `regional` | 183 | 1,571 | 1,126 | 1 doubled |
| 8128 | `global` | 185 | 1,731 | 1,256 | Right |

Each was a new bug, and is fixed: [the lost line](bugs/keeping-a-lost-undo-spares-a-line-kept-again.md), [the import](bugs/a-call-is-checked-as-a-whole.md) and [the doubled line](bugs/keeping-all-doubles-no-line-that-was-landed-again.md#when-the-first-land-was-decided-already).
Five more lines were lost with the one, and the account excused them, as a keep had chosen against their copy. A choice against a held contender now excuses none of its lines that are in the tree at that cut.
One run with that rule (seed 9, `global`, one commit of ogv's sources) withheld 16 such excuses, and was right. The lost five were not played again.

| Seed | Placement | Decisions | Lines written | Required | Result with those fixes |
|---|---|---|---|---|---|
| 9 | `global` | 78 | 740 | 542 | Right |
| 4711 | `regional` | 102 | 1,063 | 760 | Right |
| 31337 | `global` | 83 | 967 | 734 | Right |
| 555 | `global` | 165 | 1,603 | 1,136 | Right |
| 20270 | `regional` | 132 | 1,279 | 904 | 1 doubled, and named. One working copy gave up. |
| 777 | `regional` | 148 | 1,034 | 727 | Right |

In seed 20270, a land had moved a line. On two sides of a cut it was dropped and kept, and the drop won. `--all` on the lost keep added the line and removed none, as the manual says, and its result named the line as there twice. The check still counts that as wrong.
The working copy was refused twice in a row, both times rightly: its change was kept, held again and kept anew. The driver merged only once. It now follows that one hint up to three times, and gives up at once on any other refusal.
