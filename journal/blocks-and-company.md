# Blocks and company

## The problem

Our tests of decisions wrote each line once. Real code repeats `Ok(())` and `}`, and a keep went by those texts in three places: to spare a newcomer, to spare a moved line, and to count.
With whole functions of this project, 0.8% of keeps on main mangled one and 4.6% were refused, though nothing had moved. On a branch it was 2.3% and 6.3%.

## The options

| Option | With no moves | Why not, or what it costs |
|---|---|---|
| Spare newcomers by their ids, and nothing more | 3.0% refused | Moved functions are still torn |
| Let text only refuse, and only for a move that one change shows | None mangled, 0.25% refused | A trial deleted 1,350 lines. But it lost a line that was cut and pasted in two changes, refused 21% where functions move, and failed 32 tests, most of which want a move taken back. |
| Record a move as a copy | Not built again | [It lost more lines](moved-lines-in-a-decision.md), and old edits have no copies |
| **Ids say what a block is, and text counts only for a block that may have moved** | See below | Chosen. It keeps the older count, so the code is no shorter. |

A block is what one hunk has removed, or what one edit has written in a row. A line that comes or goes with its block's own words is not counted. Text spares a line only with all of its block, and never takes back an undo.

That left functions torn with every text adding up, as a diff gives a moved function the end of a similar one. So a decision is also refused if it parts a line from the repeated lines beside it, or leaves an odd brace.

## The numbers

Random stories of ten steps add and delete whole functions. These are fresh seeds, with 753 functions of this project.

| | Keeps | Mangled | Refused |
|---|---|---|---|
| Main | 2,986 | 0 | 17 (0.6%) |
| A branch | 3,131 | 1 | 33 (1.1%) |
| Main, one edit in four a move | 2,979 | 6 | 193 (6.5%) |
| A branch, the same | 3,034 | 2 | 193 (6.4%) |

Most refusals without moves quote `#[test]`. Of 15,000 planned stories, 9 went wrong. That is no better than before, and may be worse: an earlier run had 51 of 100,000.

| Calls for each keep on main | Before | After |
|---|---|---|
| Searches of a rival's log, each with a look-up of its key | 1.10 | 0.88 |
| Reads of an edit's hunks | 0.85 | 0.25 |
| Reads of an earlier version | 0.04 | None |
| All | 4.1 | 3.0 |

The log is now searched last, and only for a hunk that the decision takes back. A rival's hunks come from its sides. One search stays for a rival that only inserts, as nothing in its file tells a paste from new code.

## What went wrong on the way

- A line that was in the file when the held author read it seemed to say nothing of moves. But an undo or a keep puts just such a line back, so that holds only where the file has several.
- The first check for torn blocks asked only that both sides agree on a line's neighbours. That refused single lines that had moved away from a `}`.
- Braces pair up by chance in random code. So all sides must leave them paired.
- One word of its own cleared a whole block. A tester showed that a function which is cut, and pasted with one line changed, was then lost or doubled.
  Now a block counts if another has all its words but one, or five, or its start. The figures above are from before that. It has a price, as nothing tells such a paste from a near copy:
  among the test's 40 functions, which were picked for their shared lines, refusals rose from none of 628 to 5.

On real nodes, another load of this project's functions then had none mangled and 2% refused, of 476 keeps on main and 450 on a branch. It had 9% and 12% refused before.

A tester read the two older tests that this changed. The count's unit tests had become weaker, and were mended. `removal-just-below-a-change-is-shown-in-its-place.py` still checks its listing, but no longer where a keep restores a line.

## Fewer refusals

`real-functions.py` plays the same stories on real nodes. Of 1,884 keeps on main, 36 were refused, and 11 took out a function that both the file and the kept author had.

| Cause of a needless refusal | About how many | Now |
|---|---|---|
| Whoever had last written in the place of a cut was taken for its maker. So their `#[test]` had been "both cut and written". | 12 | A line that stands in the cut's own place has not moved |
| Two similar functions shared any five lines | 14 | They must share a head, or three quarters of one function. A short body under another head may not be lost, but may stand twice. |
| The one key of all stories had just deleted the same function in another story's file | 5 to 14, by the order of the threads | As before. It is just what a move in two changes looks like. |

[Sparing what an earlier keep had restored](bugs/keep-against-a-keep-removes-a-shared-line.md) first made things worse. It fired in one keep of 30, also where the held author had written in the very gap of the removal, and 13 keeps were refused as nothing gave the order of two functions.
Now a shared gap shows that the removal was seen, and whole functions may stand in either order.

With each story's lines made its own, 8 of 1,894 were then refused, five of them for that order, which was mended afterwards. As the script is, it was 22 of 1,890. None was mangled, and one shared function went.
On fresh seeds with lines of their own, the last build refused 2 of 1,598, mangled none, and took out one shared function.
