# A slow claim waits for a younger rival

Area: Whole changes

**Found by** a tester of the core. Of three rival changes, two were published, and one of them stayed split.

**Cause.** A driver does not wait for younger rivals while an older one is pending. If its look was slow it then looked again, found the older gone, and published.

**Fix.** It takes no second look while its verdict has an older rival. It gives way, and the next attempt waits for all.

**Test.** `checks/bugs/tests/whole/slow-claim-waits-for-a-younger-rival.py`.

**Cost.** None.
