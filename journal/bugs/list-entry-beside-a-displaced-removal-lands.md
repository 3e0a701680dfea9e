# A list entry waits beside a removal that a heal has displaced

Area: Decisions

**Found by** a tester who checked a record of requests. It is open.

**Cause.** A node keeps a held insertion only if all that it is built on is a plain insertion too. A removal is not.

**Tried.** Letting `keep_entries_beside` act on every conflict over lines. The entry then landed, and it stayed when the removal was kept afterwards.
That was one case, and it was left out. To keep a held edit is to take its side, which may remove an entry that was placed within that stretch, and then no conflict would show it.
It would also land entries that are meant to wait with their author's held edit. A fix must tell those apart, and be tried with other rivals than a rewrite of the last line.

**Test.** `checks/bugs/tests/decisions/list-entry-beside-a-displaced-removal-lands.py`.
