# A line that a kept rival removed stays out after 300 edits

Area: Undo

**Found by** a tester of lines. After 300 appends, an undo brought back a line that a kept rival had removed too.

**Cause.** The decision was older than the 256 edits that an undo traced.

**Fix.** [A trace goes by lines, and not by age](undo-spares-a-line-kept-300-edits-ago.md).

**Test.** `checks/bugs/tests/undo/line-that-a-kept-rival-removed-stays-out-after-300-edits.py`.

**Cost.** As there.
