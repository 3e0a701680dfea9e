# Entries at the top of a list with a byte-order mark land

Area: Decisions

**Found by** a tester of lines. Concurrent entries at the top of a list file conflict if the file starts with a byte-order mark.

**Cause.** The mark is part of the first line. So each edit also writes that line again without it, and is no entry.

**Why it stays open.** As entries, both new lines would have the mark, and one would be in the middle of the file. Only reduction could lend the mark to whichever line is first, as it lends a newline, and that needs a new level. This was reasoned, and no fix was built. `--all` decides the conflict, and keeps one mark.

**Test.** `checks/bugs/tests/decisions/entries-at-the-top-of-a-list-with-a-bom-land.py`.
