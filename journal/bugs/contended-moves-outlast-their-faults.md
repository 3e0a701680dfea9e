# Contended directory moves keep a cluster down after its faults

Area: Whole changes

**Found by** a tester who checked a record against the promises, in three runs. Twelve nodes shared five cores, with 76 clients that resend what is not confirmed. Four of those moved one directory of about 60 files, or added to it.
Writes fell from about 60 a second to under 0.5, and were still there 130 s after the last fault. The cluster recovered once the clients were stopped, and had lost nothing. With no moves, or a third of the load, it did not happen.

**Cause.** Not established. A profile suggests that drivers repeat whole trials of wide claims while they wait for rivals.

By reading, there was one loop. A witness tries an old attempt again, up to three times, and went on after the attempt had ended. Trials were never called off, and up to 32 ran at once on a node. So each slow attempt made the next slower.

**Fix.** That loop is closed: a witness stops once the attempt has ended, a trial is dropped with its caller, and wide trials take turns, one for each core.

**That was not enough, and the bug is open.** In one run of the tester's load, with the `quick` profile on four cores, writes fell from about 60 a second to 3, and were still there 25 s after the last fault. No move landed after the first 40 s. We took no profile of that run.

**Test.** None yet.
