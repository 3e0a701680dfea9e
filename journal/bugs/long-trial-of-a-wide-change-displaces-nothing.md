# The long trial of a wide change displaces nothing

Area: Whole changes

**Found by** a tester of the core. A change to 500,000 files was published over an edit that had landed almost 4 s before.

**Cause.** A trial counted as fresh when it ended. A second whole trial would have been as old as the first.

**Fix.** After a trial of over 250 ms, the driver or the witness tries again the files that have changed meanwhile. A witness checks a condition in that way too.

The change was then held, and its author had no answer after nine minutes. For each file, the view went through all of that author's notices. They are now linked by author and file.
The answer still takes minutes, as each page of that news lists all the files again. That is open, so the script waits for the change's end and not for its answer.

**Test.** `checks/bugs/tests/whole/long-trial-of-a-wide-change-displaces-nothing.py`.

**Cost.** One short trial more for a wide change.
