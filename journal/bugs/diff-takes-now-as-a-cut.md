# A diff takes `now` as a cut

Area: Working copies

**Found by** a tester of working copies. `diff --to now` failed.

**Cause.** `diff`, `sync --at` and `watch --after` did not use the command line's reader of cuts.

**Fix.** They do.

**Test.** `checks/bugs/tests/copies/diff-takes-now-as-a-cut.py`.

**Cost.** None.
