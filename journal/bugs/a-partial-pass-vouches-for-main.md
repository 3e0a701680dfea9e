# A queue blames a branch for a part that main fails

Area: Branches and review

**Found by** a tester who tried public reports, with a test that checks only what has changed.

**Cause.** The pass of the branches before it counted as proof that main passes, though that run had left the part out.

**Fix.** Main is tested by itself before every blame.

**Test.** `checks/bugs/tests/branches/queue-blames-no-branch-for-a-part-that-main-fails-and-others-skip.py`.

**Cost.** One more run, for a blame in a round that also merges.
