# Moves between files and edits

## The problem

[The count of a decision's lines](counting-a-decisions-lines.md) sees one file, and the sides of one edit. Nine scripts showed a line that was lost, doubled or misplaced all the same. In most, the other end of its move was in another file, or in another edit.
And a branch had its own rules for a keep. In 57 random conflicts of two authors it differed from main in 12: it refused 7 that main decided, kept a line in 2 that the kept side removed, and had another order in 3.

## The choice

**A second count, and no new guess.** `line_moves.rs` infers moves once from the hunks of a piece of work: a change in all of its files, or one author's edits of one file. `tally.rs` adds up what a decision does to each text over all of its files,
and holds that against each move by the same inequality as the count of one file. Main and branches fill the same tally.

| Half of a move would be taken back, and | The decision |
|---|---|
| Nothing else happened where the line left, or the text is not repeated | Is refused |
| The text is repeated in the file or in the change | Is made, and quotes the line |
| The old line is still there with another value or number | The same |

The last row is needed because two scripts play the same operations. In one, `sleep(10)` becomes `sleep(30)` while another file's `sleep(30)` becomes `sleep(60)`, and a keep must go through. In the other, a line takes the place of one in another file, and must not be lost.
Only the likeness of the texts tells them apart, so that chooses between a refusal and a remark, and never between two files.

**What it reads.** A keep against a change to several files already read that change's hunks. It now does so also if the change only removes lines here. `--all` reads them only if a held edit moves a text that a rival removes.
For a cut and a paste, the file's gaps name the rival's other edits. Only those that the held author had not seen are read, and at most 16, so as a rule none is.

**A branch asks main's rules.** `branch/duel.rs` makes, from three whole versions, the conflict that main would have, and runs main's own `Blend` on it. The branch's `taken_back` is gone. Which change is the rival, and what came later, the branch still works out itself.

**A pick, and an undo on a branch, infer nothing.** They quote each line that they would remove and that the file no longer has. That costs no read, and also covers a line that was cut in one change and pasted into another file in the next.

## The numbers

All are from a busy machine.

| | Before | After |
|---|---|---|
| Random stories in which main and a branch differ | 12 of 100 | 0 of 2,000 |
| Refused of 400 decisions from this project's history, on main | Not run | 0 |
| The same on a branch | Not run | 4, all by the older rule for moved records |
| `fleet` at 200 a second for 25 s, side by side: `not_taken` | 3 of 178 | 2 of 182 |

For the history, the rival was a whole commit of up to 25 files. The held edit was the next commit's change of one of them, where Git's own merge clashes. Each of 200 was decided by a keep and by `--all`.

## Options that were not taken

- **Read the file as the held author had it, for each keep that removes a rival's line.** That is what a branch does, and it catches a cut by anyone. But it is nearly every keep, and a rewind costs more the longer the delay.
- **Spare the pasted line.** That is one more guess about which lines are the same, where a refusal is rare enough.
- **Delete `blocks.rs`.** The tally's hunks have no context, so it cannot tell a rewritten block from a lone line, and falls back on a remark. Within one file that would turn refusals into remarks, so the guess stays.

## Wrong guesses

- **That an author's edits can be counted like one change.** One who writes a line and then removes it has moved nothing, and a keep that brought it back was refused. A series now only shows a loss. The count of the file sees any double there.
- **That a side's base has only lines which its author read.** Reduction widens it to lines that were written later. And a line by a writer whom the author had seen may have been out of the file just then. Each made the count excuse a double in a random history.

## Three that were no inference

- A keep of a move whose old line a rival had removed spent no gap there, so a late undo of that rival did not meet it. It spends that gap now.
- `--all` put a held line at the end of its stretch if the line below it was gone. A line by the same writer with a higher number is known to be below too.
- The redo of a move took a line from its old place although its new one had been changed, and only said so. It stays now.

## Random histories with moves

2,000 fresh histories do not pass yet. Of 34 fresh seeds with 60 histories each, 4 failed. Three of those were mended, and of the next 34 seeds 6 failed. The only lost line among them was mended too:
two held edits were built on a move, one of them its undo, and `--all` took the line from both places. So the rate has not measurably fallen, as each failure has had a cause of its own.

| Seed | What still happens |
|---|---|
| 2046, 4015 | A side itself shows a line twice, or a moved line with its copy, once later edits have widened it |
| 2080, 4034 | A keep is refused for a text that equal edits wrote, and nobody moved |
| 3018, 4016 | A moved `}` is misplaced or doubled. It has no letter, so it is not counted. |
| 4010, 4012 | An undo leaves or brings back a line whose move a decision had kept |

## Longer chains

With up to four changes in the tree in place of two, 5 of 1,395 decisions doubled a line in silence. Each time a change that was no contender had taken it to another file. On main, a cut by another author than the paster lost one.

| Added | It reads more only if |
|---|---|
| Up to 16 later edits that the view names are traced, if they change several files and write a text that has left the kept side's file | No rival's side explains why that text is gone |
| On a branch, the same after a rival that writes the gained text | There is such a rival |
| A rival's series takes in anyone's edit that made a gap and neither line beside it | The held author had not seen one |

That left 1 of those 5. Seeds 4010, 4012 and 4015 of the table above pass too, as does 5028. A widened base may show a moved line and its copy, so only one writer's lines of a text now count as read without a look at the file as it was.
Fresh histories still fail at about the old rate. Of seeds 5000 to 5029, five do: 5001 and 5023 are refused for equal edits, 5012 and 5013 double a line, and 5010 brings one back. None loses one.

Conflicts from this project's history were made again with three commits as the rivals, by two authors and in up to three files. Of 240 decisions, main refused 2 and a branch 9. All 9 were by the older rule for moved records,
which is over the aim of 1 in 50. Main is safe without that rule as its edits spend the gaps of a whole record, and a branch's duel would have to do the same.

## What it does not catch

- A line that is cut from one file and pasted into another in two changes. Only other files' history could show that.
- On main, a cut or a move to another file of which later edits have left no mark in the file. Only the file as it was would show that, and to read it for each keep on a busy file costs too much.
- A line that is typed elsewhere while an undo restores it. The two spend no common gap. An undo could spend all of its file's, but would then contend with every edit beside it.
