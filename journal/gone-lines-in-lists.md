# A list is replayed to place its gone lines

An undo must know where a removed line would stand now. In a plain file the line waits in a gap, and moves on when that gap is spent.
An entry spends no gap. So in a list the line's gap was not its place, and rules guessed the place from the lasting order.

[The account of lines](account-of-every-line.md) kept finding undos that swapped two lines, and [each new rule](bugs/undo-in-stories-of-five-to-twenty-steps.md) exposed more. Seeds 95094, 95105, 96076, 96131, 96136 and 97212 were left.
The rules compared a gone line with the lines that stand today. But a line that has been put back, or written again within a hunk, has a new place in the lasting order, and that may be on the gone line's other side.

## The options

| Option | Outcome |
|---|---|
| Another rule | Not tried. A dozen had not been enough. |
| The lasting order alone | Rejected on paper. If the top entry of a changelog is edited, and a new one is put above it, the old text returns above the new entry. |
| In reduction, a returning line takes its old place in the lasting order | Rejected on paper. It has the same flaw, and a hunk's lines would no longer be in a row, or even in their order. |
| Check the undo's result, and hold it if the order is wrong | Not built. Knowing the right order is all of the work. |
| Replay the list as plain splices | Chosen. By itself it ended all six seeds. Reduction does not change. |

## The replay

`reduce/src/file/spliced.rs` keeps one row of the lines that stand and those that are gone. It carries out each applied hunk as a splice, or as several if entries stand among its lines.
Within a splice, gone lines move by the same code as in a plain file. A line that returns fills its old place, and nothing in the row passes anything else.
So `gather_above_entries`, `above_entries`, `is_above`, `passes`, `in_a_row`, `gone_entries` and a gone line's `near` are deleted.

Hunks go in the order of their arrival, which is right for all that one replica has shown. The account has only one, so the random test of lists on three replicas now checks gone lines against the states of all three.
It needs a late insertion to be replayed before the removal that it crossed.

| A late insertion goes before the removal of | The first seed that fails |
|---|---|
| The line that it names | 26, while the test also counted displaced edits |
| The first applied line that it hangs on | 45 |
| The lines just below its place | 3,714 |
| Either of those two | None of 10,000 |

**Wrong guess.** The first form put a gone entry below an unfinished last line that it had stood above, and failed 3 of 46 seeds. Such a line now keeps its place, so the case is gone.

## Cost and limits

The trace of a list reads all of its edits, if any traced line has been removed. In a test build, with the records in memory, that took 3, 45 and 198 ms for 1,000, 10,000 and 40,000 entries.
Reading the whole file took 0.8, 6 and 27 ms. Files with no entries cost what they did. A replay could start from a saved row, if lists come to be much longer.

- While an edit is displaced, an entry above its lines stands below the first line that it replaces. If the edit applies again and is undone, that line returns where its replacement was. No place agrees with both states, so the test of three replicas does not count the first.
- A hunk that writes lines again on both sides of a concurrent entry puts them all above it. That is a rule of reduction, and holds for an undo's hunks too.
