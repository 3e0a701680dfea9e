# Planning from facts

## The problem

The rules of a decision and of an undo were mixed with their reads, so only a running node could test them. The [account of every line](account-of-every-line.md) plays long histories on one, at some hundreds of steps a second.
About one in 400 with moves went wrong, and each took minutes to shrink to a story of 20 steps.

## The choice

`edit/src/plan` has both as functions of `Facts`. A step gives its result, a refusal, or a set of needs. `repo/src/supply.rs` reads those and asks again.

- **An undo is a row of stages.** To start again for each need would cost the square of a large undo. Each stage asks for all that it needs before it changes anything, so only that stage is repeated. The facts are forgotten between batches once they have 32 MiB.
- **A decision is informed, made and counted.** Its caller's other refusals come between those. One that is made again keeps the facts that do not depend on the cut.
- **Needs of many files are joined,** where an undo used to follow one file's work at a time.

An `async` trait for the reads would have moved less code. But a test would then need a copy of a node's answers, where it now needs seven kinds of fact.

The code is about 500 lines longer for it, not shorter. Moves of directories, keys, the labels of replaced lands and the choice of operations still read for themselves.

**A branch's undo was not moved.** It lays the branch again without the undone work, and has no trace or ledger. To go through this planner it would need a track for each file of a branch.
A branch's keep has main's rules for the text, but finds its rival and its moves itself.

## Stories with no node

`edit/tests/cases/planned.rs` plays up to ten deeds on two small files: stale edits, races, moves in one edit or two or between files, repeated lines, keeps, `--all`, drops and undos, with clocks that may go back.
One core plays about 300 a second, and a fault is a story of ten lines with no shrinking. Decisions and undos are all made on the newest files, and no change to several files is held.

| After | Stories | Went wrong |
|---|---|---|
| The planner, with the old rules | 12,000 | 21 |
| An undo quotes a line that leaves its new place and stays out of its old one; a redo follows a restored line; a keep looks under its rival | 16,000 | 10 |
| The same across files, and one mistake of the test's | 16,000 | 5 |
| The same, in a longer run | 100,000 | 32 |

One decision in nine is refused there. Of the 32, 18 double a line and 14 lose one. We read five of the first, from the shorter run, and seven of the others:

| Stories | What happens |
|---|---|
| 1144, 8967 | A held paste is taken after its cut was undone or displaced |
| 10464, 6060, 11815 | A line comes back that other changes have meanwhile put in another file |
| 85204, 19376, 97926 | An undo had put a moved line back. A later keep or undo takes out one of its two places, and the other is gone. |
| 19000, 76806, 81670 | A keep takes an earlier keep's place, and so an older removal counts again. Its side shows that, so the test may ask too much. |
| 30966 | Two equal removals, of which one was half of a move. It is undone, and the other is kept. |

## The histories on a node

| Seed | Cause | Now |
|---|---|---|
| 5013 | The mover of a line that an undo holds again was sought only among later stamps, and its clock was slow | Refused |
| 5012 | Two lost decisions had a line and its moved copy, and `--all` took both | Refused |
| 5010 | A keep had taken a move back. Its undo brought back the copy, although someone had removed the original since. | Quoted |
| 5001, 5023, 2080 | A keep is refused for a line that is there again as an equal edit's or a hand merge's. The test allows a refusal only for a line that it has moved itself. | As before. The refusals are safe. |
| 4016 | `--all` on two equal moves of a `}`, which is not counted | As before |
| 2046 | A side that later edits have widened shows a line twice, among equal edits | As before |

4034 is such a refusal too, and 3018 swaps two `}`. We did not read those two.
Of seeds 5000 to 5029, three now fail where five did, and each is a refusal. One is new: in 5021 a line was removed, and came back by a merge by hand.

## A wrong guess

That any line which a decision had brought back is missed if some edit has removed it. That took in the rival's own removal from before the decision, and the undo of a merge by hand quoted an `else {`. A script of random decisions showed it.
