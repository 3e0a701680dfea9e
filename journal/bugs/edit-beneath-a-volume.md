# An edit beneath a volume takes back a sync

Area: Working copies

**Found by** a tester of working copies, in a random walk. A sync on a volume brought a line. After the unmount, the old file beneath got a line at the same place, and the land took the first out.

**Cause.** The file was newer than the sync, so it passed for an edit of what that had brought. To the guard against stale buffers it was a rewrite.

**Fix.** The copy records which volumes have had each path's last change. A file that differs on a volume which existed then, and has never had it, is skipped whatever its time.

**Test.** `checks/bugs/tests/copies/edit-beneath-a-volume-takes-back-no-sync.py`.

**Cost.** A file that was copied there by hand, and edited before any command saw it, must be named.
