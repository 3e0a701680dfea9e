# Undo from a trace

## The problem

[The weave](undo.md) read every operation on a file. Undoing one edit took 3.5 ms in a new file, and 357 ms after 10,000 edits, and it was quadratic in hunks.
It also knew nothing of decisions: undoing a bot removed the lines that it had kept, and left dropped work dropped.

## Options

| Option | Why not, or why |
|---|---|
| Keep the weave, and cache it | The first undo still pays for all history, and so does every short-lived command. |
| Read the file just before and just after the operation, and merge | A cut is made of packs, so there may be no such view. Positions come from text. |
| Ask the reducer | It already knows which edit spent each gap. Chosen. |

A read can ask for a *trace* of some operations: what their hunks removed and added, what they settled, and the gap where each line that is gone would stand now.
The node follows spenders only through those gaps. The client then needs one read for each file.

## Undoing a decision

An edit can be settled only once, so a settled edit cannot be made open again. The undo signs it again, with the same spends and copies of its lines, as an edit
that waits. Its lines keep their writer, and it is in a conflict with the same rival. A held change to several files is signed again as a claim that is void from the start.
That takes operations of its own, and a label ties them to the undo, so that undoing the undo drops them.

Format 1 cannot say that an edit waits. There the copy keeps its own rival, so it can never apply, which comes to the same.

## A line that is there for two reasons

One author removes a line, a decision brings it back, and then the removal is undone. That undo had nothing to put in, so it left no mark,
and undoing the decision later took the line out. This was the commonest way to lose a line in [long runs](account-of-every-line.md).

| Option | Why not, or why |
|---|---|
| Never take out a line that a decision brought back | Undoing an ordinary choice between two overlapping edits would leave parts of both. |
| Search the log for undos of the remover | An undo by author names no target, and the trace does not know the remover of a line that was moved. |
| Have the first undo spend the line's two gaps | Chosen. It needs no new field. While the decision still owns a gap beside the line, nobody has asked for the line again. |

Where later edits have replaced both gaps, the undo of a contender leaves the line and says so. The undo of the decision itself removes it, unless one edit made both gaps.

## A file that is restored

Undoing a restore deleted the file again, even with part of another's whole change in it. It must still do so for the edits that were in conflict with the delete,
or that conflict could not open again. Clocks cannot tell the two kinds apart, so the restoring edit names the earlier kind in `after`. Any other keeps the file in the tree.
Format 1 has no such field, and there the clocks decide.

## Figures

All are of one run, on a machine that other work kept overloaded.

| Undo | Time | Then undoing that |
|---|---|---|
| The busiest author of flask: 977 commits | 0.8 s | 0.2 s, and the digests are as before |
| Of express: 1,891, merges included | 1.2 s | 0.5 s, the same |
| Of serde: 2,094 | 1.1 s | 0.4 s, the same |
| Of cargo: 2,275 | 3.2 s | 1.9 s, the same |
| A move of 60,000 files beside eight writers, which took 7 s to land | 13 s | |
| A move of 200,000 files beside a watcher, which took 105 s | 72 s | |

The time of a wide undo is that of [its claim](driving-a-claim.md#wide-claims).
