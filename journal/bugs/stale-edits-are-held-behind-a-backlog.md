# Stale edits are held behind a backlog

Area: Whole changes

**Found by** a tester of storage. A node that was 45 packs behind on a slow link let stale edits displace landed work.

**Cause.** Its own group looked unsound, so the check left it out.

**Fix.** The check [asks the seats](stale-edits-are-held-after-a-freeze.md), and waits for its view to reach what they have.

**Test.** `checks/bugs/tests/whole/stale-edits-are-held-behind-a-backlog.py`.

At first the script could pass without the fix, as every post was refused for lack of a majority. It now sends each until it is saved, and failed on 0.2.0 in both of two runs.
To block the link one way, in place of the backlog, showed nothing: 0.2.0 refuses those posts too.

**Cost.** Such a node refuses edits, retryably, until it has caught up.
