# A merged export does not repeat Git's earlier commits

Area: Git

**Found by** a tester of working copies and Git. After Git resolved a conflict with an export, the import brought back a deleted line far away, or doubled a line that both sides had kept.

**Cause.** One clash made the whole exported file the version that both had shared, so all earlier imports counted as the merge's own change.

**Fix.** The export's lines now stand only in the stretches that clash, together with those of Git's that a decision has put beside them.

**Test.** [`merged-export-brings-back-no-deleted-line.sh`](../../checks/bugs/tests/git/merged-export-brings-back-no-deleted-line.sh), [`merged-export-doubles-no-line.sh`](../../checks/bugs/tests/git/merged-export-doubles-no-line.sh).

**Cost.** Three more comparisons for such a file. Not measured.
