# A time has the commits that were rebased

Area: Watches and history

Found by a tester who read the code. The last commit had an older date than its parent, and `--at TIME` left it out.

**Cause.** Of imported history only the newest stamp was taken.

**Fix.** The cut also has all that was saved before the first later work, if none of that is later itself.

**Test.** `checks/bugs/tests/watches/at-a-time-has-rebased-commits.py`.

**Cost.** A few more calls where there is imported history, of which one scans the later part of the log. Not measured.
