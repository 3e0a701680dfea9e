# A commit on top of a held one

Area: Git

Found by a tester of working copies and Git. A second held commit repeated the first one's lines, and keeping all doubled them.

**Cause.** No past view had the held lines, so Git's whole version was offered.

**Fix.** Each view is also tried with Git's held edits applied, so the second builds on the first. Level 0 cannot do this, as nothing waits there.

**Cost.** Two more reads for each clash.

**Test.** [`second-held-commit-repeats-no-lines.sh`](../../checks/bugs/tests/git/second-held-commit-repeats-no-lines.sh).
