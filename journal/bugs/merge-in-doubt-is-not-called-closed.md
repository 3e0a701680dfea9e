# A merge in doubt is called closed

Area: Branches and review

**Found by** a tester of claims. A repeated submit got the final error that its branch was closed, and the first one's merge then landed.

**Cause.** The repeat asked only for published merges.

**Fix.** While one is pending, it answers `not_confirmed`.

**Test.** `checks/bugs/tests/branches/merge-in-doubt-is-not-called-closed.py`.

**Cost.** One read when a repeated submit is refused.
