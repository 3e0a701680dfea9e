# A running client tags while its region is down

Area: The feed and the layout

**Found by** a tester who checked a record of clients' requests. A client whose node had died could land, but not tag.

**Cause.** A tag needs a digest, and that call went only to the client's own region.

**Fix.** It goes to any node. Only the call that compares regions stays in one.

**Test.** `checks/bugs/tests/feed/running-client-tags-while-its-region-is-down.py`.

**Cost.** None.
