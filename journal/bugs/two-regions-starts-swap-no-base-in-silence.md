# Two regions' starts swap no base in silence

Area: Branches and review

**Found by** a tester of the promises. Two sides of a partition started one name from different tags. After the heal both had one of the tags.

**Cause.** A name has one base, and the last start gave it.

**Fix.** A branch whose open starts differ refuses reads, lands and tags, and names the works to pick elsewhere. A conflict cannot say it, since each is of a file and there may be no edit. To refuse starts in a cut-off region would give up what `regional` placement is for.

**Test.** `checks/bugs/tests/branches/two-regions-starts-swap-no-base-in-silence.py`.

**Cost.** Both authors need a new name. Starts of 0.4.0 do not count, so every stored tag reads as before.
