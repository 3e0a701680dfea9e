# Tool spares a line that was kept again

Area: Decisions

**Found by** a tester of lines. A union tool took a held undo, and removed a line that had been kept again. It also doubled the line that two held lands of one copy shared.

**Cause.** A tool's three files were made from the view alone. Only `--all` knew of lost undos and of twins.

**Fix.** The draft makes those files, and uses both.

**Test.** `checks/bugs/tests/decisions/tool-spares-a-line-that-was-kept-again.py`, `checks/bugs/tests/copies/tool-doubles-no-line-of-two-lands.py`.

**Cost.** A tool's decision makes the reads of `--all`.
