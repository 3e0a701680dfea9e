# An account of every line

## The problem

Replicas agreed, and yet users lost lines. Reduction was checked against a second implementation, but decisions and undo are made by
clients, and nothing checked what *they* did to people's text. Trials by hand found 26 faults there. Fixing those one by one would have left their relatives.

## What was built

`crates/client/tests/lines/account.rs` drives the client against a real node in memory, on a paused clock. A history has up to 40 steps:
edits, moves, deletes, new files and links; stale reads; races with no check; every kind of decision; a bot; and undo by operation or author.
Every line is a word that is written once. The model knows only who wrote each word, and who has knowingly removed it. After each step:

- each word is in the tree or on a side of an open conflict, unless someone who saw it removed it;
- no word is in a file more often than it was written, and each has its writer;
- a result names the writers of what it removed, and every listed conflict can be decided;
- undoing an undo gives the same tree and authors.

The model does not predict the tree. One that did would be a second copy of the client, with the same mistakes.

## What it found before any fix

It was run on the released logic first, with only the new interface over it.

| Run | Failed | Shrunk to |
|---|---|---|
| 200 seeds of 2 histories | 188 | 138 lost a writer, 28 did not name what they removed, 8 lost a line, 6 made a link of a document, 5 brought back lines that were not shown, 2 could not be decided |
| 120 seeds of 30, with only edits to lines | 120 | 93 lost a line, 25 lost a writer in a merge by hand, 2 could not be decided |

The shortest lost line took four steps: two edits, a decision to keep one, and an undo of that. A few of the first row were limits of the early model.

## What it found in the new code

- Keeping all on a held change replaced lines in a file that had no rival.
- An undo removed lines that a lost decision had copied.
- Deleting a file again closed a conflict that nobody had been shown.
- `each_file` split a change of type from its lines.
- An undo did only part of its work, and said nothing.

It then passed 83,000 steps. That was with no node holding stale edits. With holds, 30 of 193 seeds failed again, since held work now stays around for
much longer. Those gave six more faults, among them a refusal of an ordinary append: see [credit](a-line-and-its-writer.md).

Wrong guess: that a pass on one node meant much for concurrent use. A test with two bots in three regions then read a garbled file. The client had applied a
difference to the wrong cached copy, which one task at a time can never cause.

## Long runs

CI plays 60 histories. A release build plays about 600 steps a second on one core, and the first long run failed once in about 25,000 steps.
About half of those were the model's own limits. For instance, it did not know that an undo may take out a line which its target had brought back.
The others were faults:

| Fault | Repair |
|---|---|
| Undoing one author's edit of a deleted file closed the conflict for everyone's | The new delete has not seen the others |
| Undoing a lost decision, or an undo that had held an edit again, removed the lines that it had only copied | Those stay |
| An undo said nothing where a line had only ever been held, or where a later decision had kept its target | It lists the place |
| Undoing an undo in part dropped the change that this had held again | That stays held |
| An edit that only takes back what it is built on had no sides, passed for an outline, and could not be kept | It has one empty side |
| Two rival decisions gave a line two places, and two later edits brought it back to both | A decision that copies a line spends 64 lines of gaps on each side |

The last is a patch and not a cure. Two edits contend only if they share a gap, and nothing in the format says "this line". Spending the whole file would be sure, but could never land on a busy one.

## What is left

Failures first fell to once in about 100,000 steps. A second round of repairs took on the commonest that remained, among them
[a line that is there for two reasons](undo-by-trace.md#a-line-that-is-there-for-two-reasons). Two runs of 400 fresh seeds, about two million steps each, then had 5 and 6 failures,
and some of those have been repaired since. In the latest run, 397 fresh seeds passed 2.0 million steps between them, and 3 failed: once in about 700,000 steps.
[The README](../docs/known-issues.md) lists the kinds that are still open.

Wrong guess: that the failures would thin out quickly. Each round of repairs uncovered kinds that the commoner ones had hidden. What they share is a line that is in the tree for two reasons,
of which an undo knows only one.
