# A search passes over some text in UTF-16

Area: Clients

**Found by** reading the fix for searches of UTF-16. It is still open for files of over 64 KiB.

**Cause.** A file counted as such text only if it had a byte-order mark and at most 64 KiB. Any other was taken for binary.

**Fix.** With no mark, it counts if its first 256 characters have no control character, and a quarter are ASCII.
A larger file is a blob, whose bytes no view has. The client could fetch each blob's first chunk, but then every search would read all images. Its writer would have to say what it is, in the operation. That was not tried.

**Test.** `checks/bugs/tests/clients/search-names-all-text-in-utf-16.py`, and `search-names-utf-16-that-has-no-mark.py` beside it.

**Cost.** None.
