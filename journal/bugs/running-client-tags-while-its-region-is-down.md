# A running client tags while its region is down

Area: The feed and the layout

**Found by** a tester who checked a record of clients' requests. A client whose node had died could land, but not tag.

**Cause.** A tag needs a digest, and that call went only to the client's own region.

**Fix.** A tag asks any node for its digest. The first fix let every digest leave its region, and `a_final_error_is_not_retried_and_a_digest_stays_in_its_region` failed: whoever asks for a region's digest must not get another's.

**Test.** `checks/bugs/tests/feed/running-client-tags-while-its-region-is-down.py`.

**Cost.** None.
