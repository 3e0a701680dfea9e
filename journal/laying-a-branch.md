# Laying a branch

A branch's edits name lines by their origins, and are laid over main wherever the branch is read. This page is about that rule in `crates/edit/src/branch`, and about deciding, undoing, picking and working copies on top of it.
A model in Python came first. It had no directory moves, lists with lent newlines, links or working copies.

## Where rows come from

A draft names gaps, and an edit on a branch needs a **row**: the lines that it removes, and their two neighbours.

| Option | Outcome |
|---|---|
| Every draft records rows | Not built. Each edit of main would allocate for them. |
| Work out rows when signing, from any view that still has the draft's gaps | Chosen. A hunk spends the gaps on both sides of its lines, so a live gap tells its neighbours. Drafts for main did not change, and a draft made on main can be saved on a branch. |

## What laying costs

Lines are kept as runs, and the text is put together once. So an edit costs one pass over the runs, and nothing for each line. For one file of 100,000 lines, in a test build on a busy machine:

| One-line edits on the branch | Laying the file | Signing one more |
|---|---|---|
| 10 | 1.1 ms | 1.6 ms |
| 100 | 1.3 ms | 1.9 ms |
| 1,000 | 8 ms | 2.2 ms |

Each is one run. The cost is quadratic in the edits of one file, which would show at about 10,000.

A `switch` asks only for the files that differ, and scans nothing. Between two branches of five files each, in 150,000 files on three local nodes, the median of 19 took 174 ms against 248 ms for a tuned `git switch`, and 69 ms of processor against 364.
That was just after the clone, with a load of 80 on 32 cores. A minute later three switches took 40 to 50 ms, with no Git beside them. `benches/working-copy.py` has the case.

## Directory moves

A file follows each note that its naming edit does not pass, be that main's or the branch's own. The first guess was to do this at the end. But an author who sees a file at its new path renames it from there, so a name must fit at any step of the file's route.
All notes of a merge share one stamp, and so cannot lead on to each other. The merge therefore writes where each ends.

## One three-way merge

Deciding, picking and taking back are the same function. It is given a file before a change, after it, and now, and merges lines by their origins.

An undo on a branch could always give its edits up, but then a later edit beside them is stuck. It could always write the reverse, but then both halves are stuck once main changes those lines. So it gives them up if nothing else then fits otherwise, and else writes the reverse.

A move into a protected path is signed as a delete and a new file. Doing that in the merge would be simpler, but it would bring along whatever main had done to the file since the review.

## What the random tests found

One test runs the rule against the real reducer, and the other runs two working copies on real processes. Each line's text names its writer, so neither asks the code what is right.

| Fault | How often | Fix |
|---|---|---|
| A note of main that a branch touched counted as a file of its tree | 2 of 700 histories | A laid note is never in the tree. |
| Two branches that moved one directory back and forth merged to another tree than was shown | 1 of 700 | The tested tree treats notes as the merge does. |
| Moving a directory back let an earlier stuck delete or rename fit, and was stuck itself | 1 of 1,000 | An edit's old path follows only those of the branch's moves that come before it. |
| A line that changed places in a merge by hand got the merger as its author | 1 of 40 stories | What a diff leaves over is matched by its text. |
| A conflict was decided while a copy was merging it, and the two merges, joined by their text, doubled lines or changed an author | 4 of 100 | The copy's version gives way, and is kept beside the file. |
| A switch to main took a held land out of the files, as a plain sync does | 4 of 100 | It is refused. |

After those, 700 histories and 140 stories pass. Neither test kills a process, and the stories neither move nor delete files.
