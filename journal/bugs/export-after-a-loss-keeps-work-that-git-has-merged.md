# An export after a loss keeps work that Git has merged

Area: Backups

**Found by** reading [the fix for exports after a loss](export-after-a-loss-takes-no-work-out-of-git.md). An export deleted lost work from Git's branch, if a later commit of Git's had been imported.

**Cause.** Exports that an import had passed over were not asked about, as no import would bring them again.

**Fix.** If the cluster lacks the cut of the branch's tip, each export under the last imported commit is asked about too. The export is refused while that commit has a lost change which the tree lacks. The error lists the files.
This goes by content, so landing them again ends the refusal.

**What was weighed.** Keeping the files in Git alone would give a commit whose tree is not that of its cut. An import cannot bring them, since its record says that those commits are in.

**Test.** `checks/bugs/tests/backups/export-after-a-loss-keeps-work-that-git-has-merged.py`.

**Cost.** The first export after a loss or a bundle walks Git's history, and makes a call for each operation that those exports name. Work that is landed again has a new author.
