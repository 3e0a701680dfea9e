# A land passes a pipe in a file's place

Area: Working copies

**Found by** a tester of the fixes. A land failed with "Invalid argument" when a named pipe had replaced a tracked file.

**Cause.** A land flushes whatever is at each of its paths, and a pipe cannot be flushed.

**Fix.** Only plain files are opened and flushed, which spares sockets too.

**Test.** `checks/bugs/tests/copies/land-passes-a-pipe-in-a-files-place.py`.

**Cost.** One more `stat` for each flushed file.
