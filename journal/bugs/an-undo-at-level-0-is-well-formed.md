# A large undo at level 0 saves nothing malformed

Area: Large text

**Found by** a tester of replicas. Bringing back 9 MB saved a malformed edit, and blamed someone else.

**Cause.** Format 1 may copy 8 MiB, and [copies were not weighed](an-undo-on-a-hot-file-is-well-formed.md).

**Fix.** It is refused with the true reason, since a chain of parts needs a claim. Raising the level lets it land.

**Test.** `checks/bugs/tests/large/undo-at-level-0-is-well-formed.py`.

**Cost.** As there.
