# A list lacks a conflict that its token has

Area: Watches and history

**Found by** the check of histories, in 1 of 40 runs. An HTTP list of conflicts left one out while its decision was landing. A read at the answer's own token had it.

**Cause.** Every list that was not asked for at an exact cut skipped the conflicts closed since its cut, also if its caller had not allowed that.

**Fix.** Only a list with `skips_closed` does. A search by id may still pass over a closed one, and a list over a stalled change that has just ended.

**Test.** The random test of lists in `crates/view/tests/view/indexes.rs`, which allowed this before.

**Cost.** Such a list looks at the files that were contested while it was being made.
