# A merge that an import holds is not called merged

Area: Backups

**Found by** following a tester's lead. A bundle import held a merge whole, and its branch was `merged` with none of its lines in main, even after a drop.

**Cause.** A branch ends with the `Publish` of its merge. Only an import or a rescue voids a published change, and the report did not look for that.

**Fix.** For such a merge, the report asks what has become of its edits. The branch is `held` while they wait, `merged` once they are kept, and `closed` once they are dropped.

**What was weighed.** Opening the branch again would leave its work in two places, as the conflict can be kept too.

**Test.** `checks/bugs/tests/backups/merge-that-an-import-holds-is-not-called-merged.py`.

**Cost.** A new value of `status`, and a few more reads for the report of a merged branch.
