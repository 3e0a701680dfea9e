# A busy list holds a change

Area: Whole changes

**Found by** a tester who checked a record of requests. With a dozen changes a second to one list, a few of them ended held, although only their entries had met.

**Cause.** An entry that would displace another is made again, and the new one settles the old. An edit that settles cannot be loose, so such entries are rivals, and give way to each other until the attempts run out.

**Open.** Nothing was built. A loose edit that settles is malformed to released nodes. To publish a stale entry as it is would push a landed one out until a node keeps that again.
A further attempt might drop the old entry in one part and add a loose one in another, which was not tried.

**Test.** `checks/bugs/tests/whole/busy-list-holds-no-change.py`, which is expected to fail.
