# A repeated tag met its own first try

Area: Clients

**Found by** a tester who checked a record of requests against the promises. Beside slow disks a tag was not confirmed, and its repeat failed for good with "exists already".

**Cause.** A tag that never arrived is given up, so that its repeat names the present. The client took one that no view showed for one that never arrived, although it was still being saved, and signed a rival.

**Fix.** It is given up only once the nodes say that no copy is saved or can be. Otherwise the repeat sends it again.

**Test.** `checks/bugs/tests/clients/repeated-tag-succeeds-beside-slow-disks.py`.

**Cost.** Such a repeat makes one more call. While a seat that may have the first try is down, the repeat [exits with 75](repeated-tag-named-an-old-cut.md).
