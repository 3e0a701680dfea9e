# A kept change gives a regular file again

Area: Decisions

**Found by** a tester of the core. Files that a rival had turned into links stayed links, to the kept bytes.

**Cause.** The type was put back only outside held changes, and a binary passed for a link's target.

**Fix.** It is put back for each contested file, and a binary is no target.

**Test.** `checks/bugs/tests/decisions/kept-change-gives-a-regular-file-again.py`.

**Cost.** One read for each contested file whose rival also named it.
