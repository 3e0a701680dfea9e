# Undo is right in nine more stories of five to twenty steps

Area: Undo

**Found by** [the account of lines](../account-of-every-line.md), with 50 histories to a seed, and by two scripts. Each of the account's stories is now a short test in `crates/client/tests/lines/undo.rs`.

| Found by | What went wrong | Cause | Fix |
|---|---|---|---|
| `redo-of-a-join-brings-back-no-undone-line.py` | A redo brought back the lines of an undone change in one of its two files. | A decision had joined the change's new file to another. The change's undo was not recorded there, as its lines were out just then. | An undo lists its target in every file where a decision has credited that target's lines. |
| Seed 71010 | Two lines were swapped. | A line came back where the writer of a held line had meant that to go. A merge had since put the held line elsewhere. | Where a held line has been seen on the other side of a line than was meant, that counts first. |
| Seed 71010, lists | A line was lost in silence. | A held undo had struck out a held line. The decision dropped that line's edit apart, so the ledger had no vote on it. | The result names it, as it does where there is a vote. It is not held again. |
| Seed 80013 | Two lines of a list were swapped. | A removed line stays in the gap that an entry named, below the entry. A later hunk replaced the lines on both sides of it, and never met it. | A hunk that removes entries gathers the gone lines that stand among them. |
| Seed 80058 | The undo of a decision left a line. | A held undo counted as carried out, since its mark on the file's name was quiet. | A quiet edit counts only if it gave way to another. |
| Seed 80158 | A moved line was lost. | Two edits moved it. A merge left out the held one's insertion, but its removal counted as taken, since the line was gone. | If an insertion was left out, only those removals count that the decision itself made. |
| Seed 80225 | An entry returned above others. | They stood above a last line with no newline, though they belong below it. The gap above that line is above them in the lasting order. | A line that returns there hangs on the line before it. That costs one more gap to contend for, in any file with no final newline. |
| Seed 80237 | An undone line came back. | An undo in a deleted file counted only once another undo had restored the file. A decision restored it. | If the lines are as it wants them already, it counts at once. |
| `undone-decision-between-two-unheld-files-brings-both-back.py` | The undo was refused. | Such a decision settles no edit, so the undo took it for a plain delete. | An operation that deletes one file and names another in place, at one path, is that decision. |

`undo OP` also split a change if a file had been moved again, or its old path was taken. It now refuses, as it does for rewritten lines, and `undo OP .` takes the part.

**Wrong guess.** Seed 72015 was listed as an undo that brings back a removed line. The undo was right. A change that lands file by file can be several operations, and the account knew only one of them, so it missed that an undo by author had taken back the kept side.

## The account

It had passed over any newline that a list gained, and over the place of any last line without one. It now computes the one tree that is right.

| Case | What it expects |
|---|---|
| An entry's own operation ended the last line | Just that file has just that newline after the undo. |
| Two edits crossed, so that entries stand above an unfinished last line | Only those pairs of lines have no order yet. Once the line is ended it is above them, and no undo takes its newline away. |

The second state was behind seeds 80133, 80225 and 81029. It arises when an undo brings back an unfinished line, or when a neighbour's edit displaces the one that ended it. Only a new rule of reduction could rule it out.

With seed 81093 it called the refusal of a stale keep wrong. The kept delete had since been ended, by a restore that waited for its path, and the account compared only trees.

## Still open

With these fixes, seeds from 82000 and from 83000 passed 410,000 steps, and six failed. Each was read, but none was traced, and the checks have been left as they are.

| Seed | Test | What happens | It looks like |
|---|---|---|---|
| 83105 | Lists | A redo restores two lines, and a late decision displaces the undo that had removed them. They are there twice. | A wrong answer. The redo seems to spend an entry's gap, and so not to need the undo. |
| 83089 | Lists | An undo puts a line below one that it had been above, which had been last with no newline. | A wrong answer, from crossed lines. |
| 83181 | Lists | An entry's own operation ends a crossed line, and the entry is undone. | The account's: it does not combine its two cases. |
| 83118 | Moves | A kept move of a held line is undone. The line stays out, and the result says so. | The account's: it does not take a move for a removal. |
| 83010 | Moves | An undo of a move puts the line at its first place, after a decision had put it elsewhere. | The account's: it has forgotten that first order. |
| 82020 | Plain | An undo holds an undone edit again, and a bot keeps all. That edit replaces a line of another held one, which its side does not show. | The account's. |

A gone line is gathered only while the line that the entries named is still the one below its gap, and through at most eight entries that hang on each other.
