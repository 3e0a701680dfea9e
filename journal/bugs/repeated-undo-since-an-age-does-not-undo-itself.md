# A repeated undo since an age undoes itself

Area: Undo

**Found by** a tester who checked clients' records. Run again after status 75, `undo --author --since 10m` brought the undone line back.

**Cause.** A repeat also undoes what has been chosen since. It counted the age from now, which chose the first undo but not its work.

**Fix.** With `--since`, the rest starts just after the first undo. Counting the age from that undo's stamp would still have lost work at the window's edge. [That was replaced](repeated-undo-since-skips-no-work-of-a-busy-agent.md), as it skipped work.

**Test.** `checks/bugs/tests/undo/repeated-undo-since-an-age-does-not-undo-itself.py`.

**Cost.** One read in a repeat.
