# A merge does not put an edit in a swapped record

Area: Decisions

**Found by** a tester of clients and connectors. `resolve =lines` made the wrong user an admin.

**Cause.** The guard held the edit, and the bot then merged it by text.

**Fix.** A merge is refused if one side changes a line that the other has copied onto itself, or that goes with a line which it moved.

**Test.** `checks/bugs/tests/decisions/resolve-follows-swapped-records.py`.

**Cost.** Those conflicts wait for a person.
