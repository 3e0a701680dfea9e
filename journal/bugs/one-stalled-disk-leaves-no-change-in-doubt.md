# One stalled disk leaves no change in doubt

Area: Whole changes

**Found by** a tester of the core. A witness sealed a `Publish` that it could not sync. The change, its rivals and all backups waited for that one disk.

**Cause.** The second witness took a first that answers for one that has not signed. So it tried the change again, and declined.

**Fix.** It asks whether the first has signed. If so, it publishes on the same trial.

**Test.** `checks/bugs/tests/whole/one-stalled-disk-leaves-no-change-in-doubt.py`.

**Cost.** One new call between nodes.

The script's set-up failed twice on a busy machine. Its two witnesses were equally far away, so the one that it stalled was not always asked first. They now have different distances, and it still fails with 0.4.0.
