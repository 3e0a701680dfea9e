# A view whose list cannot be read is rebuilt

Area: The feed and the layout

**Found by** a tester of disk faults. With reads of one small file failing, a node reopened its view every second, and never served.

**Cause.** That error did not count as damage, as those of the view's other files do.

**Fix.** It does.

**Test.** `checks/bugs/tests/feed/view-whose-list-cannot-be-read-is-rebuilt.py`.

**Cost.** A passing error on that read costs a rebuild.
