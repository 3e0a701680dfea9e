# An idle client lands whole after an upgrade

Area: The feed and the layout

**Found by** a tester of the operator's tools. A client that was idle during `cluster upgrade` split its next change.

**Cause.** It signed by the level of the last answer that it had had.

**Fix.** Below the level of claims, `land` asks for the level first. `sign` makes no call, and still goes by the last answer.

**Test.** `checks/bugs/tests/feed/idle-client-lands-whole-after-upgrade.py`.

**Cost.** One quick call for each land, in a repository that is not upgraded.
