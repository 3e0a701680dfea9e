# An export goes on after recovered work is edited

Area: Backups

**Found by** a tester of [the refusal to drop lost work](export-after-a-loss-keeps-work-that-git-has-merged.md). After a restore, Ada imported her lost work from Git, and then changed it. Each export was refused, as if the work were still lost.

**Cause.** When an export's operations are gone, the check went by the present tree alone.

**Fix.** It also reads the history of each path that seems lost. The work has come again if an import brought that export's commit to the path, or if the tree showed the change after an operation that is later than the export.
Earlier operations do not count, since the lost work may be a return to an older version. Nor does an import's record alone, since an export that it passes over can have one too.

**Test.** `checks/bugs/tests/backups/export-goes-on-after-recovered-work-is-edited.py`.

**Cost.** For each such path, the check reads its log, and the file once for each later operation.
