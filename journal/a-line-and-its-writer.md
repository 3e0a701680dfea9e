# A line is the edit that first wrote it

## The problem

Decisions compared text, or positions. So a line could be placed twice by two decisions, go to the decider when it moved or gained a newline, and be
removed by someone who was shown an older version of it. Each fault had looked like its own special case.

## The choice

A line's identity is its first writer's edit and its number there. Copies and credits carry that through decisions, undo and moves between files.
One type, `Rewrite`, takes the lines that a stretch should have, and makes the hunks: a copy for a line that the file has had, and a credit for any other.
Keeping, combining, merging by hand and undoing all go through it. "Once" is then a set of identities, and the account of removed lines is a difference of two sets.

| Question | Tried first | Now |
|---|---|---|
| What does a merge by hand settle? | All that its contenders were built on. That closed other conflicts. | Only its own conflict's contenders. |
| What happens to a lost decision in another conflict? | It was dropped along with its subjects. | It stays open if its author wrote any text. |
| Is a merged file stale? | Compare stamps. A slow clock defeated that. | Compare with the cut of the contenders' own receipts. |
| How does a removed line come back only once? | One token for the whole file. Then all revivals contend. | A revival spends the gap where the line would stand. |
| What is a word? | Runs of letters and digits, so `1.3.0` and `1.2.1` merged to `1.3.1`. | Numbers, versions and addresses stay whole. |

Two like records that are swapped make a diff that changes only their names. An edit to one then lands silently in the other. Following moves would need
the reducer to know of them. The client instead widens such hunks to the whole of both records, so the other edit is held.

## Wrong guess

Admission first allowed a credited line to gain or lose its ending, but not to change it. A line can lose `\r\n` in one edit and be given `\n` in a later one,
by an author who cannot know what it had. That ordinary append was refused. A credit now ignores the ending.
