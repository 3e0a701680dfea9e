# A merged export brings back no removed entry

Area: Git

**Found by** a tester of the fixes to Git. A line that Ada had removed returned.

**Cause.** Where an import clashed with an export, the shared version had only the imported lines that still stood. Git then seemed to add the line anew.

**Fix.** If the export is older than the import, the shared version also has the imported lines that Git's merge kept.

**Test.** `checks/bugs/tests/git/merged-export-brings-back-no-removed-entry.py`.

**Cost.** None that was measured.
