# One stalled disk leaves no change in doubt

Area: Whole changes

**Found by** a tester of the core. A witness sealed a `Publish` that it could not sync. The change, its rivals and all backups waited for that one disk.

**Cause.** The second witness took a first that answers for one that has not signed. So it tried the change again, and declined.

**Fix.** It asks whether the first has signed. If so, it publishes on the same trial.

**Test.** `checks/bugs/tests/whole/one-stalled-disk-leaves-no-change-in-doubt.py`.

**Cost.** One new call between nodes.

The script's set-up failed six times on busy machines, once in a CI that mattered: the stalled witness was not asked first.
My first guess was right, that both were equally far away. But the distances that I then gave had no effect, as only a local cluster's nodes read `faults.toml`.
So I blamed east for noticing the stall, and took 8 passes of 8 for proof. Printing who had sealed what showed the order flipping in 17 of 96 runs.
The nodes now heed the distances, and the script lands again until the stalled witness is asked. With real distances it then showed
[two more bugs](stalled-witness-keeps-a-change-in-doubt.md). Since their fix it has passed 16 of 16 runs, twelve at once on three busy cores.

A second reader found that the new set-up missed 0.4.0's bug in 4 of 8 runs: the witness had no log of its own yet to stall. It now has, and 0.4.0 fails 8 of 8.
