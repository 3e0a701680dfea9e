# A search names text in UTF-16

Area: Clients

**Found by** a tester of Git and history. `grep` neither found nor named such a file.

**Cause.** It was taken for a binary, which is passed over in silence.

**Fix.** It is listed as skipped, but so far only if it has a byte-order mark and at most 64 KiB.

**Test.** `checks/bugs/tests/clients/search-finds-or-names-text-in-utf-16.py`.

**Cost.** None that was measured.
