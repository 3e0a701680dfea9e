# A search passes over some text in UTF-16

Area: Clients

**Found by** reading the fix for searches of UTF-16.

**Cause.** A file counted as such text only if it had a byte-order mark and at most 64 KiB. Any other was taken for binary.

**Fix.** With no mark, it counts if its first 256 characters have no control character, and a quarter are ASCII.

A larger file is a blob, whose bytes no view has. So the store that cuts a pack into pieces tells every view which chunks start like that, and a search looks up a blob's first chunk. For a branch's own blobs, the client fetches that chunk.
Fetching it on main too would read all images in every search, and fail while their region is cut off. A mark by the writer would miss the files that are stored already.

**Test.** `checks/bugs/tests/clients/search-names-all-text-in-utf-16.py`, and `search-names-utf-16-that-has-no-mark.py` beside it.

**Cost.** Views are rebuilt, and have a row for each such chunk. A search of a branch fetches the start of each binary file of 64 KiB to 1 MiB that the branch changes.
