# Keep-all of a second change removes the line that it deleted

Area: Decisions

**Found by** a tester of these fixes. Two chained changes were each closed with keep-all, and a line that the second deleted stayed.

**Cause.** The side of an edit that is built on a settled one was laid against the file from before that, although a decision had since placed its lines.

**Fix.** The hunks of settled edits are in a side's base, so a test of sides now expects them there. A test of working copies had expected a replaced line to stay, and now expects it gone.

**What went wrong.** I first had the client guess which placed lines an edit had removed. A random test lost a line at its first seed, as a side lacks a settled edit's
other hunks. With the node's exact base, the same test found that keep-all of a lost decision brought back lines that had been deleted since. It now leaves out those that
the winner had placed.

**Test.** `checks/bugs/tests/decisions/keep-all-of-a-second-change-removes-its-line.py`.

**Cost.** No calls or format. Latency was not measured.
