# A withdrawn decision is read back after its refusal

Area: Checks

**Found by** CI, once. `own_edit_has_a_fate` said of a decision on three files that it "was acknowledged, and is neither applied nor in a conflict".

**Cause.** The check's agent. Since HTTP refuses a withdrawn decision, the agent has taken that refusal for an answer, and read its files back. But it kept its old token, and after a refusal it often goes to another node.
One that was behind rightly knew nothing of the decision. The judge called every operation that was read back acknowledged.

**How we knew.** CI's record was lost, and its report had cut off the answers. The files came in the order in which only a decision reads them. In two runs, 217 of 565 such reads had an `after` that lacked the decision, and all 231 refusals had a token with it.
With the third region cut off and the agent sent there, the same report comes every time. So this explains CI's failure, but no record proves that it was that one.

**Fix.** The agent takes the refusal's token, and the same scene gets `behind`. The judge is stricter, and now prints the fates and the answer that the client had been given.

| It let pass | Now |
|---|---|
| An acknowledged edit that is read back as `withdrawn` | Broken |
| A withdrawn one that is read back as `applied` | Broken |
| A withdrawal whose token lacks the operation | Broken, in `never_older` |
| Any withdrawal of a decision | Only if another change to one of its files has come or ended since it was read |
| A refused keep of a side that any answer had ever shown in the tree | Only if it was in the tree at that draft's token, and its file has moved on likewise |

**Tests.** The sound record of `checks/history/tests/test_doctored.py` has a withdrawn decision, and there is a lie for each row.

**Wrong guesses.** The files' ids ended in `.101` and `.87`, which looked like a change to over 100 files, but those are their places in the run's first change. Then the suspect was a file's image, loaded anew after a restart.

**Cost.** None to the product.
