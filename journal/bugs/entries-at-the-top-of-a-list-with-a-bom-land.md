# Entries at the top of a list with a byte-order mark land

Area: Decisions

**Found by** a tester of lines. Concurrent entries at the top of a list file conflict if the file starts with a byte-order mark. This is still open.

**Cause.** It has not been confirmed.

**Fix.** None was tried.

**Test.** `checks/bugs/tests/decisions/entries-at-the-top-of-a-list-with-a-bom-land.py`.
