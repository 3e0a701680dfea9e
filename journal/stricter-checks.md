# Checks that excused more than the manual

A reader compared each excuse in the checks with the manual. These were wider.

## The account of lines

| It excused | Now |
|---|---|
| Every late or held undo | A late one is judged, but for lines that others have touched since its read. A held one need not take anything back, and is judged for the rest. |
| Not restoring what a decision, an undo or a once held edit had removed | Nothing |
| Every line of a file, for any remark with no line number | Absent lines for five such remarks, all lines for one, and none for the others |
| Any return of a line, if its remover had deleted a file that has come back | Only lines of a file that it deleted |
| A moved line, in every check of presence | Its staying or returning, if the undo quotes it. A result must say if it doubles one. |
| Any tree after an undo, while there was a conflict over a path | Only the contested paths |
| Any order after a decision | Only that of lines which it showed, or of a merge by hand |

Two excuses stay as they were. A line may return if its remover was ever held, which one step in 42,000 needed. And a line that has been seen in both orders has no fixed place, as the manual says of one that was moved.
`planted.rs` gives these a case that they cover, and a fault beyond it. It has none for contested paths, or for the excuses that concern an undo's copies.

With `OGV_CASES=400`, seeds 7101 and 7102 played 4,000 histories of 82,000 steps. Five failed on a side that has a line twice, which was checked before.
Sixteen of the 800 with moved lines failed on the new checks. Four of those were traced to [one open bug](bugs/a-line-that-is-moved-twice-is-doubled.md).
Three were decisions that doubled a moved line in silence, and have not been reduced to a script. `OGV_SEED=7101 OGV_CASES=400` plays them. The usual seed meets none of these.

## Displaced work in the history check

`may_stay_out` excused any work if a node of each region had stopped at any time, or if any decision, move or new file had landed nearby. Nodes now mend a displacement after a restart, so the first excuse is gone.
The second needs a claimed change that is built on the late edit, and has waited for its hold. `test_doctored.py` plants five faults beyond that.

It passed twenty runs with each placement, as CI makes them, half of them with a first version that kept a narrow excuse for stops. That half had no displacement at all, so it is the doctored records that exercise this check.

Three of the forty failed on other checks.

- Two tagged a random token inside a working copy, and it was the copy's own. The manual refuses that if the copy lacks others' work. The client now tags outside its copy.
- One broke `reads_repeat`, and that is **still open**. An HTTP list of conflicts with `after` lacked one that its token has, just as a decision on it was made. By the code, a list that is not exact asks only the present index, even without `skips_closed`. No fix has been tried.
