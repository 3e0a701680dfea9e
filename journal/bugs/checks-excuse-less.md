# The checks excuse less

Area: Checks

**Found by** a reader of the checks, who listed those that had been loosened or excused more than the manual does. The judge of lost lines had also [missed 9 of 51 planted losses](review-of-changed-checks.md).

**Cause.** Each excuse was written to let one right answer pass, and nothing tried whether a wrong one passed with it.

**Fix.**

| Check | What passed | Outcome |
|---|---|---|
| Promises: lost lines | A held edit explained a loss. | A held edit or decision, or a drop, takes nothing out of the tree. Nor does a held undo, in a scene of only edits. |
| The same | Any line that a side showed as `now` counted as held. | Only in a file that is deleted or to be deleted. |
| Promises: a keep | It could omit any old line that had left the tree. | Only one that is held, or that another removed. |
| Promises: `lands_once` | An undo that was voided and signed anew | A further operation must be one that no node tried to land. |
| Promises: `saved` | A removal with no operation was matched to another one. | Only if it removes its author's own lines, and that operation was first seen later. It is still a guess. |
| Promises: a stalled edit | It always failed, though the manual allows it. | It still does. Three excuses were tried, and a second reader found each wider than the manual. |
| Promises: the status | A crowded machine, unread scenes, or idle main checks gave 0. | They give 3. |
| History: a stalled edit | It was an expected failure. | The work must be back 5 s after the fault, but for those two exceptions. The second is judged widely: any decision, undo or move at that moment counts. |
| Simulator: Lasting | Any fault excused a displacement from another region. | The two regions must never have been in touch for 2 s on end. An excuse for a later delete is gone. It still does not see how long work was out. |
| Simulator: lists | Any `Hold` in the run excused a held entry. | It must be in the cut, and signed after a delete of that file was sent. No fault is planted for this. |
| Simulator: protection | Only lines that were present were judged. | Cuts with the same approved merges must have the same protected files. No reviewer changes a mode. |
| Simulator: a delete with no claim | The story waits for the nodes before its partition. | That hid a stall in the nodes, which is a bug of its own. |
| The script of a dead claim | A claim that stayed pending led to another try. | It fails. |
| The script of a frozen driver | Up to 69 edits could be held. | None after 10 s. With one try at 3 s and round trips of 600 ms, one run of three had it held. We take that for the moment of [doubt](../../docs/reduction.md#in-doubt) after a witness refuses, but have not shown it. |
| Scripts of open bugs | Any status 1 | A Python script must have given its verdict. One that is marked `race` still passes either way. |
| CI | No check of promises, and a history of one `global` group | Both run on nine nodes with each placement. `--doctor`, the real input and the planted bugs are still run by hand. |
| The account of lines | Late and held undos, undos of decisions, and wide remarks | Unchanged. |

In one real record, we took out every line that stayed from one step to the next, 35,694 in all. The judge missed 11,403 before, and 2,627 after the first two rows, less the part on undos.
Most that are left are beside a keep, or a held undo or decision. Not every miss is a fault, as a keep may remove any line that it showed.

One guess was wrong. An undo that a conflict lists as held need not be without effect, since one operation can both act and hold an edit again. That gave a false alarm in one record of six.

**Test.** `checks/promises/test_judge.py`, `checks/history/tests/test_doctored.py` and `crates/sim/src/check/planted.rs`.

**Cost.** About a minute of CI.
