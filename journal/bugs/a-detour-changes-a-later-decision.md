# A decision and its undo change what later steps do

Area: Undo

**Found by** the random test that plays each history with and without two steps that cancel. It found 10 differences in 1,773 pairs. Three causes are fixed.

| What showed | Cause | Fix |
|---|---|---|
| A drop was undone, and the edit was decided and held once more. The undo of the first undo then found "nothing left", and the edit stayed held. | An undo dropped only its own copy of the edit. | It drops every held copy that descends from its own. |
| The drop of an equal edit was undone, and then the edit that it equalled. The equal edit was held twice. | Both undos held it again. | The second leaves one whose drop stands undone. |
| An edit that had been held again was kept. Keeping another against the same rival then removed its line. | A keep of a copy guards the lines around it, so it counted as the other's rival. | Such a decision is no rival, unless both change one line. |

**What failed.** For the second, counting the equal edit as undone also kept its later copies from being held again. The test showed that at once.

**What is not a bug.** Most other differences were keeps that had been shown other rivals, as an undo is an edit too. The manual now says so, and the test lets only those lines differ.

**Test.** `crates/client/tests/lines/detours.rs`, with a story for each.

**Cost.** An undo fetches one more operation for each earlier copy of an edit.
