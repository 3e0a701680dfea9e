# A region catches up on a slow link

Area: The feed and the layout

**Found by** a tester of storage. On links of 4 MB/s, a region fell ever further behind after a cut of 20 s.

**Cause.** Store and view both repeated a fetch after a fixed time, while its answer was still arriving, and both fetched the same packs from afar.

**Fix.** Neither repeats a fetch while its connection is transferring. A view does not ask another region while its own store is copying that group.

The test passed once with that, and failed on its second run: new packs still crossed the link three times, as pushes that were dropped, as parcels and as fetches. So a writer
also pushes nothing to a holder that has over 256 packs left to fetch. The region then caught up within 20 s, and was sent 98 MB for the 75 MB that it held.

**Test.** `checks/bugs/tests/feed/region-catches-up-on-a-slow-link.py`.

**Cost.** None was measured.
