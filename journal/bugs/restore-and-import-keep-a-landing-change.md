# A restore and an import keep a change that was landing

Area: Backups

**Found by** a tester of clusters. A backup had a claim without its `Publish`. The restored copy voided it before the next backup was imported.

**Cause.** Nodes treated restored claims as live ones whose drivers had died.

**Fix.** A claim in a restored stream is voided only once someone waits for it.

**Test.** `checks/bugs/tests/backups/restore-and-import-keep-a-landing-change.py`.

**Cost.** Such a claim stays listed as pending until then.
