# Imports from two machines write each commit once

Area: Git

**Found by** a tester of the Git connector. Two imports at once gave 65 entries for 33 commits, and both succeeded.

**Cause.** An import only watched for another's progress, for 250 ms. Two that began together saw none.

**Fix.** Each batch is saved on the condition that no other import has saved anything since its run began. Batches meet at the cluster's first node, as tags do, which takes them one at a time and checks against all that is acknowledged. The loser saves nothing, and exits with 75.

**What was weighed.** A tag as a lock would stay in the repository for good. A claim with a condition knows only paths, and would end after its commit's pack.

**Test.** `checks/bugs/tests/git/imports-from-two-machines-write-each-commit-once.py`.

**Cost.** A change of the wire. Each batch goes to the first node, and waits for one `latest`. While that node is out of reach, two regions' batches that are in flight together can still both be saved.
