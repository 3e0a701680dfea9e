# A submit succeeded although only a part of its state was merged

Area: Branches and review

**Found by** a tester of the record. It lost a race to the merge of an older state.

**Cause.** It asked only whether the last work in the order of laying was merged, which need not be the last to arrive.

**Fix.** It asks that of every work.

**Test.** `branches/submit-that-loses-to-a-smaller-merge-is-no-success.py`.

**Cost.** None.
