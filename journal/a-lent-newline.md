# A line with no newline keeps its place

## The problem

An entry below an unfinished last line comes with an operation that ends that line. That operation can lose to a neighbour's edit, or be undone, while the entry stands.
Reduction then put the unfinished line last, below entries that belong below it. When it was ended it jumped back above them.

So the file's order was not the lasting order, and all that places a line by one and reads it by the other was wrong. [The account of lines](bugs/undo-in-stories-of-five-to-twenty-steps.md) found that with seeds 80133, 80225, 81029, 83089, 92373, 95105 and 95109.
Each repair exposed another, and 95105 had no right answer: a returning line had to be on both sides of the unfinished one.

## The options

Only the last was built. The others were judged by reasoning.

| Option | Why not |
|---|---|
| An unfinished line hangs last for good | An entry would still jump above it when the ending is displaced. |
| Hold the entries, as a blob does | An entry would conflict again, and one of a landed change would leave the tree alone. |
| Every line of a file that has had an entry reads as ended | The file could never lack a final newline again, even once it is no list. |
| A line reads as ended unless the end's gap still has it before it | Clients need know nothing, until one copies the line to the end. It then loses its newline unasked. |
| **The line keeps its place, and is lent a newline while another follows** | Chosen. The bytes follow from the lines alone. |

**Wrong guess.** This had been [rejected](entries.md) because every copy of such a line would need care. That takes one field: a view names the lines that are lent, and the client does not copy those.
An edit that removes all below such a line writes it anew, with a credit, so the file has the bytes that its author gave.

Two rules of malformed edits gave way. Gaps may be apart beside an unfinished line, and format 3 may insert below one. No released operation can do either.

## What it gains and costs

- Seeds 95105 and 95109 pass. So does 96131, which was not traced.
- Gone are the trace's moving of gone lines past the unfinished one, the extra gap that an undo spent in such a file, and two cases in predicted views.
- The account lost its set of crossed pairs, and its reordering of the expected tree. It asks for one order of every pair of lines.
- A file has no image while it lends a newline, so it is read and edited through its track. That lasts until the line is rewritten or removed, or is left last. It was not measured.
- A splice that removes the last lines, from a view that lacks the line above them, leaves that line as it was written: with no newline.

Few random histories reach this state, so `so_is_every_line_of_crossed_lists` starts in it. Seed 98068 then showed that an undo took the removal of any unfinished line for a change to how the file ends.
It now asks that the line was last.

Reading the two reducers side by side also showed one difference. A hunk with no lines that left a line before a blob was malformed only in the plain one. It now is in both.
