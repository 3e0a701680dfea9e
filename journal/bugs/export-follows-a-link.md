# An export follows a link

Area: Backups

**Found by** a tester of the operator's tools. An export to a symbolic link replaced the link, and left the real backup old.

**Cause.** The finished file was renamed over the name as given.

**Fix.** Links are followed first, also to a file that does not exist yet.

**Test.** `checks/bugs/tests/backups/export-follows-a-link.py`.

**Cost.** None.
