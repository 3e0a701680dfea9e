# A kept change has the paths that its author gave

Area: Decisions

**Found by** a tester of the core. Keeping a change that renamed a directory back moved nothing, and a new file replaced an unrelated one.

**Cause.** Its paths followed every directory move in history.

**Fix.** They follow moves that landed after it. If it was held for a move that its author had missed, its `Void` has the label `ogv.moved`, and they follow earlier ones
too.

**Test.** `checks/bugs/tests/decisions/kept-change-has-its-own-paths.py`.

**Cost.** One label, and a look at the change's steps. A change that an earlier release held for a move keeps its old path.
