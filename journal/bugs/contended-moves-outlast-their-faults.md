# Contended directory moves keep a cluster down after its faults

Area: Whole changes

**Found by** a tester who checked a record against the promises, in three runs. Twelve nodes shared five cores, with 76 clients that resend what is not confirmed. Four of those moved one directory of about 60 files, or added to it.
Writes fell from about 60 a second to under 0.5, and were still there 130 s after the last fault. The cluster recovered once the clients were stopped, and had lost nothing. With no moves, or a third of the load, it did not happen.

**Cause.** Not established. A profile suggests that drivers repeat whole trials of wide claims while they wait for rivals.

**Fix.** None has been tried, and the bug is open.

**Test.** None yet.
