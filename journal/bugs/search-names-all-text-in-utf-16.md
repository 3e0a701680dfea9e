# A search passes over some text in UTF-16

Area: Clients

**Found by** reading the fix for searches of UTF-16. This is still open.

**Cause.** A file counts as such text only if it has a byte-order mark and at most 64 KiB. Any other is taken for binary.

**Fix.** None was tried.

**Test.** `checks/bugs/tests/clients/search-names-all-text-in-utf-16.py`.

**Cost.** None.
