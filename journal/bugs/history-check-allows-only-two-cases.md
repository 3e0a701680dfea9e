# The history check allows only its two open cases

Area: Checks

**Found by** a review. `./test` let `landed_edits_stay` and `decisions_split_no_change` fail, and both covered more than the bugs that are open.

| It allowed | It allows now |
|---|---|
| Any displacement while any call of that era was under way | One by a side of the same conflict that was sent in time and stalled for a second: `stalled_edits_displace_nothing`. `landed_edits_stay` has all others, and must pass. |
| Any split after an undone decision, at a taken path, or across a late void | Only the last: `decisions_split_no_voided_change`. The other two had been fixed, and `changes_land_whole` now has them. |

**Runs.** 25 with every kind of fault, on a busy machine. 23 of them had nine authors, where `./test` has three. None met either allowance, or a case that has become strict.
Nine failed checks that were strict already, so those could have failed CI.

| Runs | What it was |
|---|---|
| 7 | Two false alarms. The sides that one undo holds again share its message, so keeping one was taken for keeping all. And a decision's undo held its lines again, and its removal of them was held. Somebody decided the copy, and somebody else then kept the removal. Both were shown the lines. |
| 1 | A bug: [a redo that crosses the undo of a decision](redo-that-crosses-a-decisions-undo.md). |
| 1 | A bug: the undo of a decision that had restored a file deleted it again, over three changes to several files that had landed while the undo was under way. Those were split, and a conflict named the rest. A killed node was coming back. On one node, such a change before the undo, after its draft or after its first save did not show it. |

**Tests.** `checks/history/tests/test_doctored.py` has a lie for each case that has become strict. Beside each false alarm it has the nearest real loss, which must still be caught.

**Cost.** None to the product.
