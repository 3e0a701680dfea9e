# One stalled disk leaves no change in doubt

Area: Whole changes

**Found by** a tester of the core. A witness sealed a `Publish` that it could not sync. The change, its rivals and all backups waited for that one disk.

**Cause.** The second witness took a first that answers for one that has not signed. So it tried the change again, and declined.

**Fix.** It asks whether the first has signed. If so, it publishes on the same trial.

**Test.** `checks/bugs/tests/whole/one-stalled-disk-leaves-no-change-in-doubt.py`.

**Cost.** One new call between nodes.

The script's set-up failed twice on a busy machine, as the stalled witness was not asked first. My first guess was that both were equally far away, but with different distances it still failed 5 of 9 runs. East had noticed the stall, and rightly asked the other. The stall now spares the witness's copy of east's log. That passed 8 of 8 runs, and still fails with 0.4.0.
