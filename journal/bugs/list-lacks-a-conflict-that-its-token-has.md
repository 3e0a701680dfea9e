# A list lacks a conflict that its token has

Area: Watches and history

**Found by** the check of histories, in 1 of 40 runs. An HTTP list of conflicts left one out while its decision was landing. A read at the answer's own token had it.

**Cause.** Every list that was not asked for at an exact cut skipped the conflicts closed since its cut, also if its caller had not allowed that.

**Fix.** Only a list with `skips_closed` does. A search by id may still pass over a closed one, and a list over a stalled change that has just ended.

We looked for it again with 120 decisions beside about 290 lists after a token. About one list in eight differed from an exact one, and in the 15 that we looked at, by the `pending_change` of a decision that was landing, which only an exact list has.
With those set aside, none differed. The manual says so, and `checks/bugs/tests/watches/list-after-a-token-lacks-no-open-conflict.py` plays it.

**Test.** The random test of lists in `crates/view/tests/view/indexes.rs`, which allowed this before.

**Cost.** Such a list looks at the files that were contested while it was being made.
