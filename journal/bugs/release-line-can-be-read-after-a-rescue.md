# A release line's work outlives its tag

Area: Backups

**Found by** a tester of the operator's tools. After `accept-loss`, a line was listed as open, and every command on it failed, even `close` and `pick`.

**Cause.** Each of them first looked for the cut of the line's tag, which named lost packs.

**Fix.** `close` needs only the line's facts. `pick` finds a version of main that the work fits, as for [other imported work](branch-conflict-can-be-kept-after-an-import.md). A read fails with the list of the line's work, and names both commands.

**Not chosen.** Laying the line over the nearest cut would give a release that never was.

**Test.** `checks/bugs/tests/backups/release-line-can-be-read-after-a-rescue.py`.

**Cost.** The line itself stays unreadable.
