# Stored copies replay in little memory

Area: Crashes and limits

**Found by** the fix of [its relative](backup-with-many-copies-restores.md). 120 tiny edits that each copied a million lines made `replay` abort within 3 GiB.

**Cause.** The plain replay kept an entry for every line and gap of every edit, and for every gap that one spends.

**Fix.** It keeps runs of lines, hunks in place of gaps, and spent gaps as ranges. So its memory follows the bytes that were stored. Lines and gaps are numbered in 64 bits, as a few thousand such edits overflowed 32.

**Test.** `checks/bugs/tests/limits/stored-copies-replay-in-little-memory.py`. The random histories of `ogv-reduce` compare it with the incremental reduction.

**Cost.** A binary search for each line; not measured. Its time still follows the lines that are copied.
