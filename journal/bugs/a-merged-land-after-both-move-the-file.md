# A merged land replaces its held one after both sides have moved the file

Area: Working copies

**Found by** a tester of clients. Bob merged his held land and moved its file, and so did Ada. His next land left the first one held, and keeping all doubled a line.

**Cause.** The copy knows the files of a held land by their paths in the tree. A sync brought that up to date only from where the file was on the disk, which Bob had changed.

**Fix.** It also does so from the path that the user moved it from.

The tester proposed to go by the file's id. But a file whose changes were discarded keeps its id there, and a later edit of it would then withdraw the held land.

**Test.** [`merged-land-replaces-its-held-one-after-both-move-the-file.sh`](../../checks/bugs/tests/copies/merged-land-replaces-its-held-one-after-both-move-the-file.sh).

**Cost.** None.
